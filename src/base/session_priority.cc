#include "base/session_priority.hh"

#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/cores.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kAutogroupFile = "/proc/self/autogroup";

// The file reads "/autogroup-7 nice 0". A kernel may lack it.
std::optional<int> session_nice() {
  std::ifstream file{kAutogroupFile};
  std::string word;
  int nice = 0;
  return file >> word >> word >> nice ? std::optional{nice} : std::nullopt;
}

// Of all ordinary users' changes, the kernel takes one every 100 ms. A refusal costs only lateness, which is
// counted.
void set_session_nice(int nice) {
  constexpr int kTries = 50;
  for (int tried = 0; tried < kTries; ++tried) {
    try {
      return write_file(kAutogroupFile, std::to_string(nice));
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again) return;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{100});
  }
}

}  // namespace

SessionPriority::SessionPriority() {
  const std::optional<int> present = session_nice();
  const int best = best_nice();
  if (::getsid(0) != ::getpid() || !present || best >= std::min(*present, 0)) return;
  before_ = present;
  set_session_nice(best);
}

bool put_session_last() {
  constexpr int kLeastPriority = 19;
  set_session_nice(kLeastPriority);
  return session_nice().value_or(kLeastPriority) == kLeastPriority;
}

SessionPriority::~SessionPriority() {
  if (before_) set_session_nice(*before_);
}

}  // namespace skein
