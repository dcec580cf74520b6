#include "cluster/run/outside_mirror.hh"

#include <spdlog/spdlog.h>

#include "base/cores.hh"
#include "base/rest.hh"
#include "cluster/archive/superseded_mirrors.hh"
#include "cluster/protocol/control_channel.hh"
#include "cluster/protocol/tagged.hh"
#include "cluster/run/mirror_intake.hh"
#include "cluster/store/object_file.hh"

namespace skein {
namespace {

// No PeerMessage begins with any of these. The holder sends an echo back.
constexpr std::string_view kMirrorEcho = "\xfd", kSignOfLife = "\xfe", kMirrorGoodbye = "\xff";
constexpr std::chrono::seconds kBetweenSignsOfLife{1};
// A run's only host may stall for any time. Whoever needs the mirror sooner has it closed.
constexpr std::chrono::hours kLongestStall{24};

// A host that comes up during the run may be given its result too. Without the note, this disk is no witness.
void keep_noting_disks(Archive& archive, const std::string& run, const std::stop_token& stop) try {
  Roll noted = archive.store().notes_on(run).disks;
  bool is_first = true;
  do {
    const size_t before = noted.size();
    noted.merge(archive.replicator()->disks());
    if (std::exchange(is_first, false) || noted.size() > before) archive.store().note_mirroring(run, noted);
    rest_for(kBetweenSignsOfLife, stop);
  } while (!stop.stop_requested());
} catch (const std::exception& error) {
  spdlog::debug("run {} is not noted: {}", run, error.what());
}

}  // namespace

inline auto fields(MirrorTerms& m) { return std::tie(m.run, m.from, m.holder, m.patience); }

OutsideMirror::OutsideMirror(Credentials credentials, HostSpec holder, MirrorTerms terms,
                             std::shared_ptr<Connection> connection, std::function<void()> hear_output_taken)
    : dialer_(std::move(credentials)),
      terms_(std::move(terms)),
      hear_output_taken_(std::move(hear_output_taken)),
      thread_([this, holder = std::move(holder), connection = std::move(connection)]() mutable {
        send_all(holder, std::move(connection));
      }) {}

void OutsideMirror::close() {
  std::unique_lock lock(mutex_);
  is_closing_ = true;
  changed_.notify_all();
  changed_.wait_for(lock, kHostSilence, [&] { return has_ended_; });
  lock.unlock();
  end();
}

void OutsideMirror::post(std::string message) {
  const std::lock_guard lock(mutex_);
  if (has_ended_) return;
  bytes_waiting_ += message.size();
  waiting_.push_back(std::move(message));
  changed_.notify_all();
}

std::optional<Nanos> OutsideMirror::round_trip(const std::stop_token& stop) {
  const auto sent_at = std::chrono::steady_clock::now();
  post(std::string(kMirrorEcho));
  std::unique_lock lock(mutex_);
  const auto is_over = [&] { return has_ended_ || echoed_at_ >= sent_at; };
  // In steps, so that a pause of this host is not blamed on the holder.
  for (Nanos waited{}; waited < terms_.patience && !is_over(); waited += kBetweenSignsOfLife)
    changed_.wait_for(lock, stop, kBetweenSignsOfLife, is_over);
  if (echoed_at_ >= sent_at) return echoed_at_ - sent_at;
  lock.unlock();
  if (!stop.stop_requested()) end();
  return std::nullopt;
}

size_t OutsideMirror::backlog() const {
  const std::lock_guard lock(mutex_);
  return bytes_waiting_;
}

void OutsideMirror::drop_backlog() {
  const std::lock_guard lock(mutex_);
  waiting_.clear();
  bytes_waiting_ = 0;
}

bool OutsideMirror::is_lost() const {
  const std::lock_guard lock(mutex_);
  return has_ended_;
}

void OutsideMirror::end() {
  {
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    if (connection_) std::exchange(connection_, nullptr)->shut_down();
    changed_.notify_all();
  }
  drop_backlog();
}

std::optional<std::string> OutsideMirror::next_message() {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, kBetweenSignsOfLife,
                         [&] { return has_ended_ || is_closing_ || !waiting_.empty(); }))
    return std::string(kSignOfLife);
  if (waiting_.empty()) return std::nullopt;
  std::string message = std::move(waiting_.front());
  waiting_.pop_front();
  bytes_waiting_ -= message.size();
  return message;
}

void OutsideMirror::send_all(const HostSpec& holder, std::shared_ptr<Connection> connection) {
  std::jthread receiving;
  try {
    name_and_pin_thread("skein-mirror", {});
    if (!connection) connection = dialer_.dial(holder, {Service::kMirror}, after(kHostSilence));
    {
      const std::lock_guard lock(mutex_);
      if (has_ended_) return;
      connection_ = connection;
    }
    receiving = std::jthread([this, connection] { receive_all(*connection); });
    connection->send(encode_fields(terms_), after(terms_.patience));
    while (const std::optional<std::string> message = next_message())
      connection->send(*message, after(terms_.patience));
    connection->send(kMirrorGoodbye, after(terms_.patience));
  } catch (const std::runtime_error& error) {
    spdlog::warn("{} mirrors no more of this host's records: {}", holder.name, error.what());
    end();
  }
}

void OutsideMirror::receive_all(Connection& connection) try {
  for (;;) {
    if (connection.receive(after(kNoHurry)) != kMirrorEcho) {
      hear_output_taken_();
      continue;
    }
    const std::lock_guard lock(mutex_);
    echoed_at_ = std::chrono::steady_clock::now();
    changed_.notify_all();
  }
} catch (const WireError&) {
  end();  // The holder hangs up once it has read the goodbye.
}

void keep_mirror(Caller& caller, Archive& archive, const std::atomic<bool>& is_host_stopping) {
  if (const std::string why = archive.store().why_unwritable(); !why.empty()) return caller.refuse(why);
  const std::shared_ptr<Connection> connection = caller.accept();
  const auto terms = decode_fields<MirrorTerms>(connection->receive(after(kNoHurry)));
  if (!is_valid({terms.run, kScenarioObject}) || index_of(terms.from) >= kMaxHosts)
    throw WireError("a mirror is asked for an impossible run");
  MirrorIntake intake(archive, terms.run, terms.holder);
  Replicator& replicator = *archive.replicator();
  std::atomic<bool> is_closed_here = false;
  std::shared_ptr<void> open = replicator.attendance().open_mirrors().add(terms.run, terms.from, [&] {
    is_closed_here = true;
    connection->shut_down();
  });
  // Aside, since the sender must not wait for a sync.
  std::jthread noting([&](const std::stop_token& stop) { keep_noting_disks(archive, terms.run, stop); });
  const auto dropping = std::async(std::launch::async,
                                   [&] { drop_superseded_mirrors(archive.store(), terms.run, terms.from); });
  bool has_said_goodbye = false;
  try {
    for (std::string message; (message = connection->receive(after(kLongestStall))) != kMirrorGoodbye;) {
      if (message == kMirrorEcho) {
        connection->send(kMirrorEcho, after(terms.patience));
      } else if (message != kSignOfLife && intake.take(terms.from, message)) {
        connection->send(encode_peer_message(OutputTaken{}), after(terms.patience));
      }
    }
    has_said_goodbye = true;
  } catch (const std::exception& error) {
    spdlog::warn("run {}: the mirror of {} ends here: {}", terms.run, connection->peer(), error.what());
  }
  noting.request_stop();
  const bool has_hung_up = !is_closed_here && !is_host_stopping;
  connection->shut_down();
  const bool has_some = intake.mirrors().seal();
  // A sender that has only fallen silent may go on, and have its run saved without this host.
  if (!has_hung_up) open.reset();
  const bool is_over =
      has_some && !replicator.may_lack_hosts() && replicator.catalog(terms.run).running.empty();
  try {
    if (has_some && (has_said_goodbye || (has_hung_up && is_over))) archive.store().vouch_for(terms.run);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot note the end of run {}: {}", terms.run, error.what());
  }
  open.reset();
  // Otherwise the result or repair will copy them, if they are still needed then.
  if (is_over) intake.mirrors().save();
  if (has_some) replicator.survey_soon();
}

}  // namespace skein
