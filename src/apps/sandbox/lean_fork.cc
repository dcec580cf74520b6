#include "apps/sandbox/lean_fork.hh"

#include <fcntl.h>
#include <linux/close_range.h>
#include <sys/syscall.h>

#include <future>

namespace skein {
namespace {

constexpr std::string_view kAttempt = "cannot start a process";

// Negative if the kernel has no room for one more thread and a process. The thread leaves the shared table of
// descriptors for one that ends at `last`, which the kernel makes without looking at the rest.
pid_t fork_with_descriptors_up_to(int last, const std::function<pid_t()>& fork_here) try {
  return std::async(std::launch::async,
                    [&] {
                      syscall(SYS_close_range, last + 1, ~0U, CLOSE_RANGE_UNSHARE);
                      return fork_here();
                    })
      .get();
} catch (const std::system_error&) {
  return -1;
}

}  // namespace

LeanFork::LeanFork() : blank_(open("/", O_PATH | O_CLOEXEC), kAttempt) {
  for (FileDescriptor& slot : slots_) slot = {fcntl(blank_.get(), F_DUPFD_CLOEXEC, 0), kAttempt};
}

pid_t LeanFork::operator()(const std::vector<int>& files, const Child& child,
                           const std::function<pid_t()>& make) const {
  std::vector<int> copies;
  copies.reserve(files.size());
  for (const int file : files)
    copies.push_back(check_call(dup3(file, slots_.at(copies.size()).get(), O_CLOEXEC), kAttempt));
  const auto fork_here = [&] {
    const pid_t process = make();
    if (process == 0) child(copies);
    return process;
  };
  pid_t process = fork_with_descriptors_up_to(slots_.back().get(), fork_here);
  if (process < 0) process = fork_here();
  const int error = errno;
  for (const int copy : copies) dup3(blank_.get(), copy, O_CLOEXEC);
  errno = error;
  return check_call(process, kAttempt);
}

}  // namespace skein
