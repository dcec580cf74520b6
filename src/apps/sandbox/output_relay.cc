#include "apps/sandbox/output_relay.hh"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>
#include <csignal>
#include <list>
#include <span>

#include "base/process.hh"

namespace skein {
namespace {

constexpr int kRetryMs = 100;
// Of one stream. A full disk must not make a command wait, which would change what it sends.
constexpr size_t kMostUnwritten = size_t{16} << 20;
// A host that dies never reports a gap, so the file itself shows it.
constexpr std::string_view kGapMark = "\nskein: output is missing here, because the disk refused it\n";

class Copier {
 public:
  explicit Copier(Channel& from_init)
      : from_init_(from_init), epoll_(epoll_create1(EPOLL_CLOEXEC), "watch commands' output") {
    check_call(watch(from_init.fd(), nullptr), "listen to the sandbox's init");
  }

  // Until init asks for the end, or has gone.
  void serve();
  Harms finish();

 private:
  struct Stream {
    uint64_t launch = 0;
    int descriptor = 0;
    FileDescriptor pipe, file;
    std::string unwritten;  // While the disk refuses.
    uint64_t written = 0;
    int error = 0;  // Of the last write that failed.
    bool has_gap = false;
  };

  int watch(int file, Stream* stream) const {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = stream}};
    return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, file, &event);
  }
  bool obey();
  void copy(Stream& stream);
  static bool write_out(Stream& stream);

  Channel& from_init_;
  const FileDescriptor epoll_;
  std::list<Stream> streams_;  // Epoll knows them by their addresses.
  std::set<Stream*> refused_;
};

void Copier::serve() {
  std::array<epoll_event, 64> events{};
  while (true) {
    const int count =
        epoll_wait(epoll_.get(), events.data(), events.size(), refused_.empty() ? -1 : kRetryMs);
    std::erase_if(refused_, [](Stream* stream) { return write_out(*stream); });
    for (const epoll_event& event : std::span{events}.first(static_cast<size_t>(std::max(count, 0)))) {
      if (event.data.ptr != nullptr) {
        copy(*static_cast<Stream*>(event.data.ptr));
      } else if (!obey()) {
        return;
      }
    }
  }
}

// False at the end.
bool Copier::obey() {
  std::optional<Channel::Message> request = from_init_.receive();
  if (!request || request->body.contains("finish")) return false;
  const nlohmann::json& body = request->body;
  if (body.contains("cores")) {
    name_and_pin_thread("skein-output", body["cores"].get<Cores>());
    return true;
  }
  Stream& stream =
      streams_.emplace_back(Stream{body["launch"].get<uint64_t>(), body["descriptor"].get<int>(),
                                   std::move(request->files.at(0)), std::move(request->files.at(1))});
  if (watch(stream.pipe.get(), &stream) < 0) {
    stream.error = errno;
    stream.has_gap = true;
    stream.pipe = {};
  }
  return true;
}

Harms Copier::finish() {
  Harms harms;
  for (Stream& stream : streams_) {
    if (stream.pipe) copy(stream);
    if (!write_out(stream))
      harms[stream.launch].unwritten.push_back({stream.descriptor, stream.written, stream.unwritten});
    if (stream.has_gap) harms[stream.launch].lost_output = stream.error;
  }
  return harms;
}

// Takes all that the pipe holds. One that is ready and holds nothing has no writer left.
void Copier::copy(Stream& stream) {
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
bool Copier::write_out(Stream& stream) {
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

}  // namespace

void OutputRelay::keep_to(const Cores& cores) { channel_.send({{"cores", cores}}); }

FileDescriptor OutputRelay::open(uint64_t launch, int descriptor, const FileDescriptor& file) {
  PipeEnds pipe = make_pipe();
  // So that a program which has dropped root may still open /dev/stdout.
  check_call(fchmod(pipe.write.get(), 0622), "share a command's output");
  if (!channel_.send({{"launch", launch}, {"descriptor", descriptor}}, {pipe.read.get(), file.get()}))
    throw_system_error("have a command's output copied");
  launches_.insert(launch);
  return std::move(pipe.write);
}

Harms OutputRelay::finish() {
  if (harms_) return *harms_;
  channel_.send({{"finish", true}});
  if (const std::optional<Channel::Message> answer = channel_.receive())
    return harms_.emplace(answer->body.get<Harms>());
  Harms& harms = harms_.emplace();
  for (const uint64_t launch : launches_) harms[launch].lost_output = EPIPE;  // The process was killed.
  return harms;
}

// Signals for all of a service's processes are the host's to act on, and a file that is too large is an
// error.
void relay_output(Channel from_init) try {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  Copier copier{from_init};
  copier.serve();
  from_init.send(copier.finish());
  _exit(0);
} catch (const std::exception&) {
  _exit(1);  // Init reports the output as lost.
}

}  // namespace skein
