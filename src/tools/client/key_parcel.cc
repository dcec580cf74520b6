#include "tools/client/key_parcel.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kAttempt = "pack a host's key";

FileDescriptor new_memory_file() { return {::memfd_create("skein-key", MFD_CLOEXEC), kAttempt}; }

}  // namespace

// To a shell that is given them by mistake, the lines are comments.
KeyParcel::KeyParcel(const std::string& command) {
  const FileDescriptor file = new_memory_file();
  wait_for_child(spawn({"sh", "-c", command + " | base64 | sed 's/^/#/'; echo '#-'"}, {.out = file.get()}));
  text_ = read_file(fmt::format("/proc/self/fd/{}", file.get()));
}

FileDescriptor KeyParcel::open() const {
  FileDescriptor file = new_memory_file();
  write_all(file.get(), text_, kAttempt);
  check_call(::lseek(file.get(), 0, SEEK_SET), kAttempt);
  return file;
}

bool KeyParcel::is_quoted_in(std::string_view line) const {
  constexpr size_t kTellingLetters = 8;  // So many are not the same by chance.
  line = line.substr(0, line.find_last_not_of("\r\n") + 1);
  const size_t letters = std::min(kTellingLetters, line.size());
  for (size_t at = 0; at + letters <= line.size(); ++at) {
    if (text_.find(line.substr(at, letters)) != std::string::npos) return true;
  }
  return false;
}

CensoredStream::CensoredStream(const KeyParcel& parcel, FILE* shown) : parcel_(parcel), shown_(shown) {
  check_call(::fcntl(pipe_.read.get(), F_SETFL, O_NONBLOCK), "read what ssh prints");
}

void CensoredStream::pass_on() {
  std::array<char, 65536> piece{};  // All that a pipe holds.
  const ssize_t bytes = ::read(pipe_.read.get(), piece.data(), piece.size());
  if (bytes > 0) unshown_.append(piece.data(), bytes);
  for (size_t length = 0; (length = unshown_.find('\n') + 1) > 0; unshown_.erase(0, length)) {
    const std::string_view line{unshown_.data(), length};
    if (!parcel_.is_quoted_in(line)) std::fwrite(line.data(), 1, line.size(), shown_);
  }
  std::fflush(shown_);
}

void CensoredStream::finish() {
  pass_on();
  unshown_ += '\n';
  pass_on();
}

}  // namespace skein
