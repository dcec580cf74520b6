#include "apps/sandbox/output_relay.hh"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>
#include <span>

#include "base/process.hh"

namespace skein {
namespace {

constexpr int kRetryMs = 100;
// Of one stream. A full disk must not make a command wait, which would change what it sends.
constexpr size_t kMostUnwritten = size_t{16} << 20;
// A host that dies never reports a gap, so the file itself shows it.
constexpr std::string_view kGapMark = "\nskein: output is missing here, because the disk refused it\n";

void watch_input(const FileDescriptor& epoll, const FileDescriptor& file, void* owner) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = owner}};
  check_call(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, file.get(), &event), "watch a command's output");
}

}  // namespace

OutputRelay::OutputRelay()
    : epoll_(epoll_create1(EPOLL_CLOEXEC), "watch commands' output"),
      alarm_(eventfd(0, EFD_CLOEXEC), "make an eventfd") {
  watch_input(epoll_, alarm_, nullptr);
  thread_ = std::jthread{[this](const std::stop_token& stop) { serve(stop); }};
}

FileDescriptor OutputRelay::open(uint64_t launch, int descriptor, const FileDescriptor& file) {
  FileDescriptor kept{fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "keep a command's file open"};
  PipeEnds pipe = make_pipe();
  // So that a program which has dropped root may still open /dev/stdout.
  check_call(fchmod(pipe.write.get(), 0622), "share a command's output");
  Stream& stream = streams_.emplace_back(Stream{launch, descriptor, std::move(pipe.read), std::move(kept)});
  watch_input(epoll_, stream.pipe, &stream);
  return std::move(pipe.write);
}

Harms OutputRelay::finish() {
  thread_.request_stop();
  eventfd_write(alarm_.get(), 1);
  thread_ = {};
  Harms harms;
  for (Stream& stream : streams_) {
    if (stream.pipe) copy(stream);
    if (!write_out(stream))
      harms[stream.launch].unwritten.push_back({stream.descriptor, stream.written, stream.unwritten});
    if (stream.has_gap) harms[stream.launch].lost_output = stream.error;
  }
  return harms;
}

void OutputRelay::serve(const std::stop_token& stop) {
  std::array<epoll_event, 64> events{};
  while (!stop.stop_requested()) {
    const int count =
        epoll_wait(epoll_.get(), events.data(), events.size(), refused_.empty() ? -1 : kRetryMs);
    std::erase_if(refused_, [](Stream* stream) { return write_out(*stream); });
    for (const epoll_event& event : std::span{events}.first(static_cast<size_t>(std::max(count, 0)))) {
      if (event.data.ptr != nullptr) copy(*static_cast<Stream*>(event.data.ptr));
    }
  }
}

// Takes all that the pipe holds. One that is ready and holds nothing has no writer left.
void OutputRelay::copy(Stream& stream) {
  int waiting = 0;
  ioctl(stream.pipe.get(), FIONREAD, &waiting);
  std::string bytes(static_cast<size_t>(waiting), '\0');
  const ssize_t count = waiting > 0 ? read(stream.pipe.get(), bytes.data(), bytes.size()) : 0;
  if (count <= 0) {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stream.pipe.get(), nullptr);
    stream.pipe = {};
  } else if (stream.unwritten.size() < kMostUnwritten) {
    stream.unwritten.append(bytes, 0, static_cast<size_t>(count));
  } else {
    stream.has_gap = true;
    if (!stream.unwritten.ends_with(kGapMark)) stream.unwritten += kGapMark;
  }
  if (!write_out(stream)) refused_.insert(&stream);
}

// False if some is left.
bool OutputRelay::write_out(Stream& stream) {
  while (!stream.unwritten.empty()) {
    const ssize_t count = write(stream.file.get(), stream.unwritten.data(), stream.unwritten.size());
    if (count < 0) {
      stream.error = errno;
      return false;
    }
    stream.written += static_cast<uint64_t>(count);
    stream.unwritten.erase(0, static_cast<size_t>(count));
  }
  stream.unwritten.shrink_to_fit();
  if (!stream.pipe) stream.file = {};
  return true;
}

}  // namespace skein
