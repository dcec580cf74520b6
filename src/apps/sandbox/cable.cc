#include "apps/sandbox/cable.hh"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <netdb.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/utsname.h>

#include <array>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <memory>
#include <mutex>
#include <thread>

#include "apps/sandbox/interface_news.hh"
#include "apps/sandbox/lan.hh"
#include "base/bytes.hh"

namespace skein {
namespace {

// What the stream is made of.
struct CableNote {
  enum Kind : uint8_t {
    kFrame,    // `count` bytes follow.
    kLosses,   // The outer end has lost `count` more frames.
    kLast,     // Its sender has passed on all that was waiting. `count` says whether some went round it.
    kFirst,    // The outer end has taken its place.
    kMtu,      // The outer interface now has an MTU of `count`.
    kRunning,  // `count` says whether the outer interface now takes frames.
    kAddress,  // Its hardware address has changed, perhaps many times.
  };
  uint64_t kind : 8, count : 56;
};

// Set by a signal too. Each end then passes on what is waiting, since that was sent while the cable held.
std::atomic<bool> is_unplugging = false;

// False at the stream's end.
bool write_exactly(int stream, std::string_view bytes) {
  for (ssize_t put = 0; !bytes.empty(); bytes.remove_prefix(static_cast<size_t>(put))) {
    put = TEMP_FAILURE_RETRY(write(stream, bytes.data(), bytes.size()));
    if (put < 0) return false;
  }
  return true;
}

// Bytes on their way to the stream, so that a plug is emptied even while that is full.
class CableOutbox {
 public:
  // Waits while too much does.
  void add(std::string_view bytes, bool is_last = false) {
    std::unique_lock lock{mutex_};
    changed_.wait(lock, [this] { return waiting_.size() < kMostBytes; });
    waiting_.append(bytes);
    is_closed_ = is_last;
    changed_.notify_all();
  }

  // Returns once the last bytes have gone.
  void write_to(int stream) {
    for (bool is_last = false; !is_last;) {
      std::unique_lock lock{mutex_};
      changed_.wait(lock, [this] { return !waiting_.empty(); });
      const std::string bytes = std::exchange(waiting_, {});
      is_last = is_closed_;
      lock.unlock();
      changed_.notify_all();
      if (!write_exactly(stream, bytes)) is_unplugging = true;
    }
  }

 private:
  static constexpr size_t kMostBytes = size_t{32} << 20;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string waiting_;
  bool is_closed_ = false;
};

class CableEnd {
 public:
  // `counter` is the host's eventfd, or -1 at the outer end.
  CableEnd(std::unique_ptr<Plug> plug, int in, int out, int counter)
      : plug_(std::move(plug)), name_(plug_->name()), in_(fdopen(in, "r")), out_(out), counter_(counter) {
    if (in_ == nullptr) throw_system_error("read a cable");
    if (counter < 0) news_ = listen_for_own_link_changes();
  }

  [[noreturn]] void carry() {
    std::thread receiver{[this] { carry_to_plug(); }};
    std::thread sender{[this] { outbox_.write_to(out_); }};
    carry_from_plug();
    sender.join();
    receiver.join();
    report_losses();
    if (has_heard_last_ && !was_bypassed_ && counter_ >= 0) eventfd_write(counter_, kCableEmptied);
    if (counter_ < 0) plug_.reset();  // It may have something to undo.
    if (failure_ == 0) _exit(was_bypassed_ && counter_ < 0 ? 1 : 0);
    fmt::print(stderr, "skein: lost {}: {}\n", name_, std::generic_category().message(failure_));
    _exit(1);
  }

 private:
  static constexpr std::chrono::milliseconds kCountEvery{50};
  static constexpr size_t kBatchBytes = 1 << 16, kLongestFrame = 1 << 20;

  // What a plug gave before it failed is still passed on.
  template <typename Use>
  void use_plug(Use use) try {
    use();
  } catch (const std::system_error& error) {
    failure_ = error.code().value();
    is_unplugging = true;
  }

  // An interface may also refuse a frame for being down or for its MTU, and those are its owner's choice.
  bool put_finds_no_room(std::string_view frame) {
    return !plug_->put(frame) && errno != EMSGSIZE && plug_->is_running() &&
           frame.size() <= size_t{plug_->mtu()} + ETH_HLEN;
  }

  // A bridge has the least MTU of its ports, so the endpoint then treats a longer packet as any router does.
  void change_port(CableNote note) try {
    if (note.kind == CableNote::kAddress) Netlink{}.doubt_neighbours();
    if (const auto mtu = static_cast<uint32_t>(note.count); note.kind == CableNote::kMtu) {
      // With less than IPv6 needs, the whole LAN would lose that.
      Netlink{}.set_group(plug_->interface(), mtu < kLeastIpv6Mtu ? mtu : 0);
      Netlink{}.set_mtu(plug_->interface(), std::max(mtu, kLeastIpv6Mtu));
    }
    if (note.kind == CableNote::kRunning) Netlink{}.set_flag(plug_->interface(), IFF_NOARP, note.count == 0);
  } catch (const std::runtime_error&) {
    return;  // The port has gone, which the next look at it reports.
  }

  void carry_to_plug() {
    std::string frame;
    for (CableNote note{}; !has_heard_last_ && std::fread(&note, sizeof note, 1, in_) == 1;) {
      has_heard_last_ = note.kind == CableNote::kLast;
      if (has_heard_last_ && note.count != 0) was_bypassed_ = true;
      if (note.kind == CableNote::kFirst) eventfd_write(counter_, kCableLaid);
      if (note.kind == CableNote::kLosses) losses_ += note.count;
      change_port(note);
      if (note.kind != CableNote::kFrame) continue;
      frame.resize(std::min<size_t>(note.count, kLongestFrame));
      if (std::fread(frame.data(), 1, frame.size(), in_) != note.count) break;
      // It may have come up since the first try, or gone down before the second.
      if (put_finds_no_room(frame) && put_finds_no_room(frame)) ++losses_;
    }
    is_unplugging = true;
  }

  void carry_from_plug() {
    report_outer_state();
    while (!is_unplugging) {
      const auto next_count = std::chrono::steady_clock::now() + kCountEvery;
      std::array<pollfd, 2> ready{{{plug_->file(), POLLIN, 0}, {news_.get(), POLLIN, 0}}};
      while (failure_ == 0 && std::chrono::steady_clock::now() < next_count &&
             poll(ready.data(), ready.size(), kCountEvery.count()) > 0) {
        // News of a carrier can come after its first frames, whose answers must not be refused.
        if (ready[1].revents != 0 || !is_running_) report_outer_state();
        pass_on_batch();
      }
      look_at_plug();
    }
    for (size_t passed = 0, more = 1; more > 0 && passed < Plug::kMostWaiting; passed += more)
      more = pass_on_batch();
    look_at_plug();
    outbox_.add(bytes_of(CableNote{CableNote::kLast, was_bypassed_ ? 1U : 0U}), true);
  }

  // Returns how many times the plug gave something.
  size_t pass_on_batch() {
    const Plug::Sink add = [this](std::string_view frame) {
      batch_.append(bytes_of(CableNote{CableNote::kFrame, static_cast<uint32_t>(frame.size())}))
          .append(frame);
    };
    size_t taken = 0;
    batch_.clear();
    use_plug([&] {
      while (batch_.size() < kBatchBytes && plug_->take(add)) ++taken;
    });
    if (!batch_.empty()) outbox_.add(batch_);
    return taken;
  }

  // No read of a packet socket says that its interface has gone, but asking for the name does.
  void look_at_plug() {
    use_plug([this] { look_for_detour(); });
    use_plug([this] {
      losses_ += plug_->count_losses();
      name_ = plug_->name();
    });
    report_losses();
    report_outer_state();
  }

  void look_for_detour() {
    const std::optional<std::string> detour = was_bypassed_ ? std::nullopt : plug_->find_detour();
    if (!detour) return;
    was_bypassed_ = true;
    fmt::print(stderr, "skein: {}, not by {}. It has no row, so the run is degraded\n", *detour, name_);
  }

  void report_outer_state() {
    if (!news_) return;
    while (recv(news_.get(), nullptr, 0, MSG_DONTWAIT) >= 0) continue;
    const std::optional<InterfaceReport> now = Netlink{}.report_on(plug_->interface());
    if (!now) return;
    const uint32_t mtu = std::min<uint32_t>(plug_->mtu(), ETH_DATA_LEN);
    if (std::exchange(mtu_, mtu) != mtu) outbox_.add(bytes_of(CableNote{CableNote::kMtu, mtu}));
    if (std::exchange(address_, now->hardware_address).value_or(now->hardware_address) !=
        now->hardware_address)
      outbox_.add(bytes_of(CableNote{CableNote::kAddress, 0}));
    if (std::exchange(is_running_, now->has_carrier) != now->has_carrier)
      outbox_.add(bytes_of(CableNote{CableNote::kRunning, is_running_ ? 1U : 0U}));
  }

  void report_losses() {
    const auto count = static_cast<uint32_t>(losses_.exchange(0));
    if (count == 0) return;
    if (counter_ < 0) return outbox_.add(bytes_of(CableNote{CableNote::kLosses, count}));
    eventfd_write(counter_, count);
  }

  std::unique_ptr<Plug> plug_;
  std::string name_;
  std::FILE* const in_;
  const int out_, counter_;
  FileDescriptor news_;  // Of interfaces, at the outer end.
  std::string batch_;
  CableOutbox outbox_;
  std::atomic<uint64_t> losses_ = 0;        // Not yet reported.
  int failure_ = 0;                         // The plug's errno.
  uint32_t mtu_ = ETH_DATA_LEN;             // As last reported.
  bool is_running_ = true;                  // The same.
  std::optional<HardwareAddress> address_;  // As last seen.
  bool has_heard_last_ = false;
  std::atomic<bool> was_bypassed_ = false;
};

// The outer end may be stopped, and never answer.
void unplug_on_signals() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGALRM, [](int) { _exit(0); });
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) {
    std::signal(number, [](int) {
      constexpr unsigned kLongestWaitSeconds = 5;
      if (!is_unplugging.exchange(true)) alarm(kLongestWaitSeconds);
    });
  }
}

// An endpoint's name stands for 10.0.0.1 + n, whatever a program has made of its interfaces.
uint32_t own_endpoint() {
  utsname own{};
  check_call(uname(&own), "read the host name");
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  uint32_t number = kFirstLanNumber;
  if (getaddrinfo(own.nodename, nullptr, &wanted, &found) == 0) {
    number = ntohl(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr) & 0xff'ffff;
    freeaddrinfo(found);
  }
  if (number >= kFirstLanNumber)
    throw std::runtime_error("a device has no LAN of its own; name its endpoint");
  return number - 1;
}

// A port's name holds its place.
std::unique_ptr<Plug> take_free_place(LanPlace& place) {
  for (place.number = LanPlace::kFirstAttached; place.number <= LanPlace::kLastAttached; ++place.number) {
    try {
      return std::make_unique<TapPlug>(place.port(), place.cables_port());
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::device_or_resource_busy) throw;
    }
  }
  throw std::runtime_error("the LAN has no place left");
}

}  // namespace

void carry_frames(std::unique_ptr<Plug> plug, int stream) {
  std::signal(SIGPIPE, SIG_IGN);
  write_exactly(stream, bytes_of(CableNote{CableNote::kFirst, 0}));
  CableEnd{std::move(plug), stream, stream, -1}.carry();
}

void become_lan_end_if_asked(int argc, char** argv) try {
  constexpr int kHostsCounter = 3;
  if (argc != 2 || std::string_view{argv[1]} != kLanEndArgument) return;
  unplug_on_signals();
  LanPlace place{own_endpoint()};
  std::unique_ptr<Plug> plug = take_free_place(place);
  add_cable_to_lan(plug->interface(), place);
  write_exactly(STDOUT_FILENO, bytes_of(place));
  CableEnd{std::move(plug), STDIN_FILENO, STDOUT_FILENO, kHostsCounter}.carry();
} catch (const std::exception& error) {
  fmt::print(stderr, "skein: on the endpoint: {}\n", error.what());
  _exit(1);
}

}  // namespace skein
