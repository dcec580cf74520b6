#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "cluster/archive/archive.hh"
#include "cluster/transport/dialer.hh"

// A mirror that does not go through the run's mesh: its holder is not in the run, or it was made meanwhile.
namespace skein {

// The first message to such a host.
struct MirrorTerms {
  std::string run;
  HostId from{};
  HostId holder{};   // The mirror's number, which follows those of the run's hosts.
  Nanos patience{};  // The sender gives up a connection that passes nothing for so long.
};

// Carries a MirrorFeed's messages there. Every call is thread-safe.
class OutsideMirror {
 public:
  // With no connection, it calls the holder.
  OutsideMirror(Credentials credentials, HostSpec holder, MirrorTerms terms,
                std::shared_ptr<Connection> connection, std::function<void()> hear_output_taken);
  ~OutsideMirror() { close(); }

  // Gives what has been posted a moment to arrive.
  void close();
  // For one thread. Waits until the holder has read all that has been posted, and returns how long that took.
  // One that is silent for the terms' patience is lost. No other call waits.
  std::optional<Nanos> round_trip(const std::stop_token& stop);
  void post(std::string message);
  size_t backlog() const;
  void drop_backlog();
  bool is_lost() const;

 private:
  void send_all(const HostSpec& holder, std::shared_ptr<Connection> connection);
  void receive_all(Connection& connection);
  // A sign of life, if none comes in time. Nothing once there will be no more.
  std::optional<std::string> next_message();
  void end();

  Dialer dialer_;
  const MirrorTerms terms_;
  const std::function<void()> hear_output_taken_;

  mutable std::mutex mutex_;  // Guards those below.
  std::condition_variable_any changed_;
  std::chrono::steady_clock::time_point echoed_at_;
  std::deque<std::string> waiting_;
  size_t bytes_waiting_ = 0;
  bool is_closing_ = false, has_ended_ = false;
  std::shared_ptr<Connection> connection_;

  std::jthread thread_;
};

// The holder's end. Returns once the caller has gone, and what it did not dismiss is sealed.
void keep_mirror(Caller& caller, Archive& archive, const std::atomic<bool>& is_host_stopping);

}  // namespace skein
