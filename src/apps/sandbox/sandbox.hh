#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "apps/sandbox/interface_news.hh"
#include "apps/sandbox/lan_losses.hh"
#include "apps/sandbox/process_ends.hh"
#include "apps/sandbox/spec.hh"
#include "apps/sandbox/station_doubt.hh"
#include "base/file_descriptor.hh"
#include "base/time.hh"

//   host process ──channel──► helper ──► init (process 1, in the hub namespace) ──► applications
//        │                                  hub: station0 ═══ eth0 (station 0's namespace)
//        └── packet sockets, made in the hub ─── station1 ═══ eth0 (station 1's namespace)
//
// The helper also starts the relay of applications' output, outside init's namespaces.
// Init ends when the channel closes, however the host died, and the kernel then ends all that is inside.
namespace skein {

class Channel;
struct InterfaceCounts;

// A process inside the sandbox, with its process group. It may outlive the sandbox.
class SandboxProcess {
 public:
  SandboxProcess(std::shared_ptr<Channel> channel, std::shared_ptr<ProcessEnds> ends, uint64_t number);

  uint64_t number() const { return number_; }
  // Does nothing once it has ended.
  void signal(int number) const;
  // Whether wait() would return at once.
  bool has_ended() const;
  // Call once.
  ProcessEnd wait() const;

 private:
  std::shared_ptr<Channel> channel_;
  std::shared_ptr<ProcessEnds> ends_;
  uint64_t number_;
};

// A station's eth0, as its applications have left it.
struct InterfaceState {
  bool is_up = false;
  uint32_t mtu = 0;  // 0 while it is down.
  HardwareAddress hardware_address{};
};

// Namespaces for applications to run in. It needs no privilege, and is safe in a process that has threads.
class Sandbox {
 public:
  // Throws std::runtime_error, with the remedy, if the kernel refuses.
  explicit Sandbox(const SandboxSpec& spec);
  // Returns once every process inside has gone.
  ~Sandbox();

  // Unbound AF_PACKET sockets in the hub: raw ones, to receive with and to send with.
  FileDescriptor take_receiving_socket(unsigned number) { return std::move(receiving_sockets_.at(number)); }
  FileDescriptor take_sending_socket(unsigned number) { return std::move(sending_sockets_.at(number)); }
  // Listens on 127.0.0.1:kServicePort inside the station.
  FileDescriptor take_listener(uint32_t station) { return std::move(listeners_.at(station)); }

  // The same inside each of its devices.
  std::vector<FileDescriptor> take_devices_listeners(uint32_t station) {
    return std::move(devices_listeners_.at(station));
  }

  // Any thread may call the rest.
  // The station of the same endpoint's first link.
  uint32_t first_link_of(uint32_t station) const { return probes_[station].first_link; }
  int number_of_interface(uint32_t station) const { return probes_[station].interface; }
  // Whether it has devices, or has had a cable.
  bool has_lan(uint32_t station) const noexcept {
    return count_devices(station) > 0 || cables_laid_[station] > 0;
  }
  // As launch(), for the LAN's end of a cable.
  SandboxProcess launch_cable(const LaunchSpec& spec, int in, int out, int err);
  void note_doubt(StationDoubt doubt, uint32_t station) const;
  // Each with its station. Call it after stop(), since until then frames may wait in any cable.
  std::set<std::pair<StationDoubt, uint32_t>> doubts() const;
  // For an endpoint's first link. Its applications see the lines in /etc/hosts at once.
  void append_to_hosts_file(uint32_t station, std::string_view lines) const noexcept;
  // Asks the kernel, which takes about a microsecond.
  InterfaceState interface_of(uint32_t station) const noexcept;
  // These ten are for an endpoint's first link. Its cables have had at most so many places, from the
  // first.
  uint32_t count_cable_places(uint32_t station) const noexcept;
  // What the cable at that place on its LAN has reported of the interface at its far end, if there is one.
  // An MTU that the whole LAN follows is left out.
  std::optional<InterfaceState> interface_of_attached(uint32_t station, uint32_t place) const;
  // The place that a port of its LAN leads to, or 0.
  uint32_t place_at_port(uint32_t station, int port) const noexcept;
  uint32_t endpoint_of(uint32_t station) const noexcept { return routers_[station].endpoint; }
  size_t count_devices(uint32_t station) const noexcept { return routers_[station].devices.size(); }
  // It counts as down while its port is.
  InterfaceState interface_of_device(uint32_t station, size_t device) const noexcept;
  InterfaceState bridge_of(uint32_t station) const noexcept;
  // Its kernel's answer to a request of NETLINK_SOCK_DIAG, or its NAT's to one of NETLINK_NETFILTER. Empty if
  // there is none.
  std::string ask_of_sockets(uint32_t station, std::string_view request) const;
  std::string ask_of_connections(uint32_t station, std::string_view request) const;
  // The same of NETLINK_ROUTE, from its own kernel or from a device's.
  std::string ask_of_routes(uint32_t station, std::optional<size_t> device, std::string_view request) const;
  // The bodies of its own kernel's routing rules of that family.
  std::vector<std::string> list_rules(uint32_t station, uint8_t family) const;
  // What is said of an interface after this holds until this gives another number.
  uint64_t interfaces_version() const noexcept { return interface_news_->version(); }
  // Whether stations take packets in on cores of their own, and so some time after they are sent.
  bool is_steered() const { return is_steered_; }
  // Whether a send fails if its veth drops it.
  bool reports_drops() const { return reports_drops_; }
  // How many frames a steered station's core has taken in since the last call.
  uint32_t frames_taken(uint32_t station) const noexcept;
  // Every one that some station starts with.
  const std::set<std::string>& congestion_controls() const { return congestion_controls_; }
  // What stations that name none have, if the machine does not allow them the default. Otherwise empty.
  const std::string& stand_in_control() const { return stand_in_control_; }
  // See BlockingOutput.
  bool has_notifier() const { return has_notifier_; }
  // How many frames each station has sent so far.
  std::vector<uint64_t> frames_sent() const;
  // And how many more never reached the hub, since the sender's core had a full backlog, or were lost on its
  // LAN.
  std::vector<uint64_t> frames_refused() const;
  // A command that cannot start says why on `err`, and ends with 126 or 127. A `gate` becomes descriptor 3.
  SandboxProcess launch(const LaunchSpec& spec, int in, int out, int err, int gate = -1);
  // The mount namespaces of the commands that now run last as long as the sandbox. Removing one takes about
  // 1 ms under a lock that all of the machine's look-ups of paths need, so commands that end would hold up
  // those that begin.
  void keep_mounts();
  // Ends every process as WindDown describes, and returns when all have gone and their logs are written, with
  // the launches that came to harm. The network stays. Later launches end at once.
  Harms stop(Nanos grace);

 private:
  struct Probe {
    FileDescriptor socket;
    int interface = 0;
    uint32_t first_link = 0;
    FileDescriptor tap;
  };

  struct Router {
    uint32_t endpoint = 0;
    std::vector<Probe> devices;
    std::vector<int> ports;               // Theirs.
    FileDescriptor sockets, connections;  // Under `asking_router_`.
  };

  std::string ask_router(const FileDescriptor& socket, std::string_view request) const;
  void receive_sockets(const SandboxSpec& spec);
  void receive_devices(const StationSpec& asked);
  void fetch_router_probes(uint32_t station);
  void end_helper() noexcept;
  std::vector<uint64_t> hub_counts(uint64_t InterfaceCounts::*column) const;

  // Applications get this limit back: some close every possible descriptor, or size a table by it.
  const uint64_t users_open_files_;
  std::shared_ptr<Channel> channel_;
  std::shared_ptr<ProcessEnds> ends_;
  pid_t helper_ = 0;
  bool is_steered_ = false, reports_drops_ = false, has_notifier_ = false;
  std::vector<FileDescriptor> receiving_sockets_, sending_sockets_, listeners_;
  std::vector<std::vector<FileDescriptor>> devices_listeners_;
  std::vector<Probe> probes_;
  std::vector<Router> routers_;  // By station.
  mutable std::mutex asking_router_;
  mutable std::optional<InterfaceNews> interface_news_;
  mutable std::mutex counting_;                 // Two reads of the hub's counters at once could tear a row.
  mutable std::mutex asking_;                   // From a request on a probe until its answer.
  mutable std::map<uint32_t, LanLosses> lans_;  // By station. Under `asking_`.
  std::set<uint64_t> cables_;                   // Their launches. Under `asking_`.
  std::vector<std::atomic<uint32_t>> cables_laid_;              // By station.
  mutable std::set<std::pair<StationDoubt, uint32_t>> doubts_;  // Under `asking_`.
  FileDescriptor stale_routes_;                                 // See keep_copies_of_routes().
  std::set<std::string> congestion_controls_;
  std::string stand_in_control_;
  FileDescriptor stations_folder_, hub_counters_;
  std::atomic<uint64_t> launches_{0};
};

// Sandbox runs this program again with a hidden argument. Returns only if that argument is absent.
void become_helper_if_asked(int argc, char** argv);

}  // namespace skein
