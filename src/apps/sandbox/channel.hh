#pragma once

#include <sys/socket.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

namespace skein {

inline constexpr std::string_view kHelperArgument = "--internal-sandbox";

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StationAlias, address, peers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StationSpec, host_name, ipv4, ipv6, receiving_core, mtu,
                                   congestion_control, name_servers, aliases, interface_name, rank, owner,
                                   has_siblings, expects_multipath, endpoint, devices, has_nat,
                                   has_images_root)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScratchMount, from, at, is_read_only)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LayersSpec, images, image_of_layer, room)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ImageLaunch, layer, user, group, other_groups, folder, out_folder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SandboxSpec, stations, hosts_file, receiving_sockets, sending_sockets,
                                   cores, needed_folders, scratch, layers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaunchSpec, station, command, environment, folder, terminal, bind_from,
                                   bind_at, logs, device, is_held, image)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnwrittenLog, stream, offset, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Harm, killed, unwritten, lost_output, may_be_cut)

struct SocketPair {
  FileDescriptor kept, given;
};
SocketPair make_socket_pair(int type = SOCK_STREAM);

// A stream socket between a host and its sandbox's init, which carries messages and open files.
//
//   host: SandboxSpec
//   init: {error}, or {} with one file each: the stations' folder, any layers, and what lends them
//         {interface, congestion_control} with its StationSockets, for each station,
//           and if it has devices, {} with its counts, and {interface} with each device's sockets
//         {reports_drops} with the hub's counters
//         {} with one file each: the hub's news of interfaces, packet sockets
//         {has_notifier} with the socket for ProcessEnds
//   host: {launch, process, open_files} with in, out, err and any gate
//         {signal, process}
//         {keep_mounts}
//         {router_probes} with a channel that gets those of that station
//         {stop_within_ns} with a channel that gets the Harms when all have gone
class Channel {
 public:
  struct Message {
    nlohmann::json body;
    std::vector<FileDescriptor> files;
  };

  explicit Channel(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Any thread may send. False if the other side has gone.
  bool send(const nlohmann::json& body, const std::vector<int>& files = {});
  // Empty if the other side has gone.
  std::optional<Message> receive();
  // The other side sees the end, even while a copy of the socket is still open.
  void hang_up() noexcept;
  int fd() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
  std::mutex send_mutex_;
};

// Each station costs a few descriptors on both sides, and the usual soft limit is 1,024.
// Returns the limit that this process started with.
uint64_t raise_open_file_limit();
void set_open_file_limit(uint64_t files);

}  // namespace skein
