#include "cluster/host/exec_session.hh"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <csignal>
#include <future>
#include <thread>

#include "base/process.hh"

namespace skein {
namespace {

constexpr std::chrono::milliseconds kLookUp{20};

FileDescriptor duplicate(const FileDescriptor& file) {
  return {::fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "duplicate a descriptor"};
}

void resize(const FileDescriptor& terminal, WindowSize window) {
  const winsize size{.ws_row = window.rows, .ws_col = window.columns};
  ::ioctl(terminal.get(), TIOCSWINSZ, &size);
}

}  // namespace

ExecSession::ExecSession(Shard& shard, EndpointId endpoint, const AskExec& request)
    : terminal_(request.terminal) {
  if (terminal_) {
    in_ = {::posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC), "open a terminal"};
    check_call(::unlockpt(in_.get()), "unlock a terminal");
    resize(in_, request.window);
    out_ = duplicate(in_);
    const FileDescriptor inner{::ioctl(in_.get(), TIOCGPTPEER, O_RDWR | O_NOCTTY | O_CLOEXEC),
                               "open a terminal"};
    PipeEnds err = request.errors_apart ? make_pipe() : PipeEnds{{}, duplicate(inner)};
    err_ = std::move(err.read);
    guest_ = shard.exec(endpoint, request, duplicate(inner), duplicate(inner), std::move(err.write));
  } else {
    PipeEnds in = make_pipe(), out = make_pipe(), err = make_pipe();
    in_ = std::move(in.write);
    out_ = std::move(out.read);
    err_ = std::move(err.read);
    guest_ = shard.exec(endpoint, request, std::move(in.read), std::move(out.write), std::move(err.write));
  }
  ::fcntl(in_.get(), F_SETFL, O_NONBLOCK);
}

void ExecSession::serve(ControlChannel& client) {
  std::atomic<bool> exited = false;
  std::future<int> status = std::async(std::launch::async, [&] {
    const int result = guest_->wait();
    exited = true;
    return result;
  });
  std::jthread feeder;
  std::future<void> input;
  try {
    feeder = std::jthread([&](const std::stop_token& stop) { pass_on_input(stop, client, exited); });
    input = std::async(std::launch::async, [&] { take_input(client); });
    client.send(Done{});
    send_output(client, exited);
    client.send(Exited{status.get()}, kNoHurry);
  } catch (const WireError&) {
    guest_->signal(SIGKILL);
  } catch (const std::system_error&) {
    guest_->signal(SIGKILL);  // Out of threads: nobody would hear from it.
    throw;
  }
}

// Reads until the client hangs up, since closing a socket with unread input would reset it and lose output.
void ExecSession::take_input(ControlChannel& client) {
  try {
    while (true) {
      ControlMessage message = client.receive(kNoHurry);
      if (auto* piece = std::get_if<Piece>(&message)) hold(std::move(piece->bytes));
      if (const auto* window = std::get_if<WindowSize>(&message); window && terminal_) resize(in_, *window);
      if (const auto* sent = std::get_if<Signal>(&message)) guest_->signal(sent->number);
      if (std::holds_alternative<OutputWritten>(message)) output_steps_.release();
    }
  } catch (const WireError&) {
    guest_->signal(SIGKILL);
  }
}

void ExecSession::hold(std::string bytes) {
  const std::lock_guard lock(mutex_);
  if (input_.size() == AskExec::kPiecesAhead) throw WireError("input came out of turn");
  input_.push_back(std::move(bytes));
  has_input_.notify_one();
}

void ExecSession::pass_on_input(const std::stop_token& stop, ControlChannel& client,
                                const std::atomic<bool>& ended) {
  try {
    while (true) {
      std::unique_lock lock(mutex_);
      if (!has_input_.wait(lock, stop, [this] { return !input_.empty(); })) return;
      const std::string bytes = std::move(input_.front());
      input_.pop_front();
      lock.unlock();
      feed(bytes, ended);
      client.send(InputPassed{}, kNoHurry);
    }
  } catch (const std::exception&) {
    guest_->signal(SIGKILL);
  }
}

void ExecSession::feed(std::string_view bytes, const std::atomic<bool>& ended) {
  if (bytes.empty() && !terminal_) in_ = {};
  while (in_ && !bytes.empty() && !ended) {
    pollfd room{.fd = in_.get(), .events = POLLOUT};
    if (::poll(&room, 1, kLookUp.count()) <= 0) continue;
    const ssize_t count = ::write(in_.get(), bytes.data(), bytes.size());
    if (count < 0 && errno != EAGAIN) return;
    if (count > 0) bytes.remove_prefix(static_cast<size_t>(count));
  }
}

// Once the command has exited, all that is waiting is sent, whether or not the client has passed on the rest:
// this host may end with the run. A child of the command may hold the streams open and go on writing, so that
// is read only for a moment, and for no more than a pipe can hold.
void ExecSession::send_output(ControlChannel& client, const std::atomic<bool>& exited) {
  constexpr std::chrono::milliseconds kLongestLinger{200};
  constexpr ssize_t kLargestPipe = 1 << 20;
  std::array<pollfd, 2> streams{{{.fd = out_.get(), .events = POLLIN}, {.fd = err_.get(), .events = POLLIN}}};
  std::array<char, 65536> buffer{};
  std::array<ssize_t, 2> since_exit{};
  Deadline linger_until = Deadline::max();
  for (ssize_t room = 0; streams[0].fd >= 0 || streams[1].fd >= 0;) {
    const bool last = exited;
    if (last) {
      linger_until = std::min(linger_until, after(kLongestLinger));
    } else if (room <= 0) {
      if (output_steps_.try_acquire_for(kLookUp)) room += AskExec::kOutputStep;
      continue;
    }
    const bool may_wait = std::chrono::steady_clock::now() < linger_until;
    if (::poll(streams.data(), streams.size(), may_wait ? kLookUp.count() : 0) == 0 && last) return;
    for (size_t at = 0; at < streams.size(); ++at) {
      if (streams[at].revents == 0) continue;
      const ssize_t count = ::read(streams[at].fd, buffer.data(), buffer.size());
      if (count > 0) {
        client.send(
            Piece{static_cast<uint8_t>(STDOUT_FILENO + at), {buffer.data(), static_cast<size_t>(count)}},
            kNoHurry);
        room -= count;
        if (last && (since_exit[at] += count) >= kLargestPipe) streams[at].fd = -1;
      } else if (count == 0 || errno != EAGAIN) {
        streams[at].fd = -1;
      }
    }
  }
}

}  // namespace skein
