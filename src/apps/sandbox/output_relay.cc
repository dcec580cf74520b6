#include "apps/sandbox/output_relay.hh"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>
#include <chrono>
#include <csignal>
#include <deque>
#include <list>
#include <span>

#include "base/log_gap.hh"
#include "base/process.hh"

namespace skein {
namespace {

// Between tries of a disk that has refused, and between looks at the pipes' flags.
constexpr std::chrono::milliseconds kInterval{100};
// Of one stream. A full disk must not make a command wait, which would change what it sends.
constexpr size_t kMostUnwritten = size_t{16} << 20;
// A host that dies never reports a gap, so the file itself shows it.

size_t bytes_in(const FileDescriptor& pipe) {
  int waiting = 0;
  ioctl(pipe.get(), FIONREAD, &waiting);
  return static_cast<size_t>(waiting);
}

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
    FileDescriptor inlet;   // The command's own end of the pipe, whose flags it shares. Optional.
    std::string unwritten;  // While the disk refuses.
    uint64_t written = 0;
    int error = 0;  // Of the last write that failed.
    bool has_gap = false;
    uint64_t taken = 0;                     // From the pipe.
    std::optional<uint64_t> may_refuse_at;  // The pipe was full and non-blocking after so many bytes.
  };

  int watch(int file, Stream* stream) const {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = stream}};
    return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, file, &event);
  }
  bool obey();
  void add(Stream opened);
  static void make_blocking(Stream& stream);
  void copy(Stream& stream);
  static bool write_out(Stream& stream);

  Channel& from_init_;
  const FileDescriptor epoll_;
  std::list<Stream> streams_;  // Epoll knows them by their addresses.
  std::set<Stream*> refused_;
  std::deque<Stream*> with_inlets_;
};

void Copier::serve() {
  std::array<epoll_event, 64> events{};
  std::chrono::steady_clock::time_point next_look;
  while (true) {
    const int count =
        epoll_wait(epoll_.get(), events.data(), events.size(), streams_.empty() ? -1 : kInterval.count());
    if (const auto now = std::chrono::steady_clock::now(); now >= next_look) {
      std::ranges::for_each(streams_, make_blocking);
      next_look = now + kInterval;
    }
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
  } else {
    std::vector<FileDescriptor>& files = request->files;
    add({body["launch"].get<uint64_t>(), body["descriptor"].get<int>(), std::move(files.at(0)),
         std::move(files.at(1)), std::move(files.at(2))});
  }
  return true;
}

void Copier::add(Stream opened) {
  constexpr size_t kOtherFiles = 64;
  Stream& stream = streams_.emplace_back(std::move(opened));
  // A run is admitted by its pipes and files alone, so the oldest inlets make way for those.
  with_inlets_.push_back(&stream);
  const auto limit = static_cast<size_t>(getdtablesize());
  while (!with_inlets_.empty() && 2 * streams_.size() + with_inlets_.size() + kOtherFiles > limit) {
    with_inlets_.front()->inlet = {};
    with_inlets_.pop_front();
  }
  if (watch(stream.pipe.get(), &stream) < 0) {
    stream.error = errno;
    stream.has_gap = true;
    stream.pipe = {};
  }
}

// Nobody else reads the pipe, so if it has refused a write since the last read, it is still full.
void Copier::make_blocking(Stream& stream) {
  if (!stream.inlet || (fcntl(stream.inlet.get(), F_GETFL) & O_NONBLOCK) == 0) return;
  const int off = 0;
  ioctl(stream.inlet.get(), FIONBIO, &off);
  pollfd room{.fd = stream.inlet.get(), .events = POLLOUT};
  if (poll(&room, 1, 0) == 0) stream.may_refuse_at = stream.taken + bytes_in(stream.pipe);
}

Harms Copier::finish() {
  Harms harms;
  for (Stream& stream : streams_) {
    if (stream.pipe) copy(stream);
    if (!write_out(stream))
      harms[stream.launch].unwritten.push_back({stream.descriptor, stream.written, stream.unwritten});
    // A program that takes notice of a refusal writes again.
    if (stream.may_refuse_at == stream.taken) harms[stream.launch].may_be_cut = true;
    if (stream.has_gap) harms[stream.launch].lost_output = stream.error;
  }
  return harms;
}

// Takes all that the pipe holds. One that is ready and holds nothing has no writer left.
void Copier::copy(Stream& stream) {
  make_blocking(stream);
  std::string bytes(bytes_in(stream.pipe), '\0');
  const ssize_t count = bytes.empty() ? 0 : read(stream.pipe.get(), bytes.data(), bytes.size());
  stream.taken += static_cast<uint64_t>(std::max<ssize_t>(count, 0));
  if (count <= 0) {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stream.pipe.get(), nullptr);
    stream.pipe = {};
  } else if (stream.unwritten.size() < kMostUnwritten) {
    stream.unwritten.append(bytes, 0, static_cast<size_t>(count));
  } else {
    stream.has_gap = true;
    if (!stream.unwritten.ends_with(kLogGapMark)) stream.unwritten += kLogGapMark;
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
  if (!channel_.send({{"launch", launch}, {"descriptor", descriptor}},
                     {pipe.read.get(), file.get(), pipe.write.get()}))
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
