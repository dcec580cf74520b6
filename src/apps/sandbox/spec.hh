#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/cores.hh"

// What a host asks of its sandbox. The host and the sandbox's init both use these types.
namespace skein {

// A further address of a station, on its loopback. It is the source of what the station sends to `peers`.
struct StationAlias {
  std::string address, peers;  // Such as "10.96.0.1" and "10.64.0.0/16".
};

// A station is one interface of an endpoint's network namespace, and its way out.
struct StationSpec {
  std::string host_name;
  std::string ipv4, ipv6;
  // Where its network stack takes packets in, if the kernel allows a choice. Otherwise, and if this is empty,
  // that happens on the thread that sends them.
  Cores receiving_core;
  uint32_t mtu = 1500;
  std::string congestion_control;         // Empty for the default.
  bool is_stand_in = false;               // It has that only because the machine does not allow CUBIC.
  std::vector<std::string> name_servers;  // Addresses.
  std::string interface_name = "eth0";
  // An endpoint's first link has rank 0, and owns the namespace. Stations of other ranks come after all of
  // those, and give the number of theirs.
  uint32_t rank = 0, owner = 0;
  bool has_siblings = false;
  uint32_t endpoint = 0;             // Its number in the run, which gives its LAN's addresses.
  std::vector<std::string> devices;  // The host names of the namespaces on that LAN.
  bool has_nat = false;
  bool expects_multipath = false;  // Some endpoint of the run has several links.
  std::vector<StationAlias> aliases;
  bool has_images_root = false;  // One runs on it or on a device, though root does not run skein.
};

// A file or folder that a sweep's run sees at a canonical path.
struct ScratchMount {
  std::string from, at;
  bool is_read_only = false;
};
using ScratchSpec = std::vector<ScratchMount>;

// The folders that stations' layers are made of.
struct LayersSpec {
  std::vector<std::string> images;       // Their roots, which nothing writes to.
  std::vector<uint32_t> image_of_layer;  // A position in those.
  std::string room;                      // An empty folder, for what programs write.
};

struct SandboxSpec {
  std::vector<StationSpec> stations;
  std::string hosts_file;  // What each station's /etc/hosts starts as.
  unsigned receiving_sockets = 1, sending_sockets = 0;
  Cores cores;                              // For every process inside. Empty leaves them unpinned.
  std::vector<std::string> needed_folders;  // Stations see these even if they are in the machine's /dev/shm.
  ScratchSpec scratch;
  LayersSpec layers;
};

// How a command runs in an image.
struct ImageLaunch {
  uint32_t layer = 0;  // Unless 0, the one that is its root, counted from 1.
  uint32_t user = 0, group = 0;
  std::vector<uint32_t> other_groups;
  std::string folder;      // Where it starts. It is made if need be.
  std::string out_folder;  // The machine's, which it sees as kOutInImage.
};
inline constexpr const char* kOutInImage = "/skein/out";
inline constexpr const char* kScenarioInImage = "/skein/scenario";  // LaunchSpec::folder.

struct LaunchSpec {
  uint32_t station = 0;
  std::vector<std::string> command;      // Its first word is looked up in the environment's PATH.
  std::vector<std::string> environment;  // KEY=VALUE.
  std::string folder;                    // Where it starts, if that exists.
  bool terminal = false;                 // Its standard input is a pseudo-terminal to control.
  std::string bind_from, bind_at;        // A folder that it also sees in another, as its only entry.
  bool logs = false;    // Its standard output and error are files, which it is to reach through pipes.
  uint32_t device = 0;  // Unless 0, it runs on that one of the station's, counted from 1.
  // It is no shell, so it is held at its gate before it is loaded, by the same lines as StartGate's.
  bool is_held = false;
  ImageLaunch image;
};

// The end of a log, which its disk has refused.
struct UnwrittenLog {
  int stream = 0;       // STDOUT_FILENO or STDERR_FILENO.
  uint64_t offset = 0;  // In its file.
  std::string bytes;
};

// What had gone wrong for a launch when the sandbox stopped.
struct Harm {
  bool killed = false;  // A process of it outlasted the grace.
  std::vector<UnwrittenLog> unwritten;
  int lost_output = 0;      // The disk's errno, if it refused more than could be held.
  bool may_be_cut = false;  // Its last write filled a pipe that it had made non-blocking.
};
using Harms = std::map<uint64_t, Harm>;  // By the launch's number.

// Station n's veth ends in the hub at this interface number plus n. The gap leaves room for the tunnel
// devices that some kernels put in every namespace.
inline constexpr int kFirstHubInterface = 1000;
// The same end is named this, then n.
inline constexpr std::string_view kHubInterfacePrefix = "station";
using HardwareAddress = std::array<uint8_t, 6>;
// Of every veth's end in the hub. It need not be unique, since no two veths share a segment.
inline constexpr HardwareAddress kHubHardwareAddress{2, 0, 0, 0, 0, 2};
// The next hop of every station's routes, for which the edge answers. With one next hop a station needs one
// neighbour entry, not one for each peer, in a table that all namespaces share and that holds 1,024 by
// default.
inline constexpr const char* kNextHop4 = "10.255.255.254";
inline constexpr const char* kNextHop6 = "fe80::1";
// A TCP port on each station's loopback, above the range that the kernel hands out.
inline constexpr uint16_t kServicePort = 61'047;
inline constexpr unsigned kStationTtl = 255;

}  // namespace skein
