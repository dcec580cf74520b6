#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/transport/cluster.hh"
#include "cluster/transport/connection.hh"
#include "cluster/transport/credentials.hh"

namespace skein {

// Raise it whenever any message between processes changes.
inline constexpr uint32_t kProtocol = 14;

// Which part of a host a connection is for.
enum class Service : uint8_t { kControl, kStore, kMesh, kMirror };

// What a call to a mesh is for.
enum class MeshCall : uint8_t {
  kJoin,
  kProbe,    // The caller only wants to know that the host is there.
  kRenewal,  // The stream is to go on over this socket.
};

// The first message on a connection. The answer is empty, or the reason for a refusal.
struct Greeting {
  Service service = Service::kControl;
  std::string run;                  // For kMesh.
  uint8_t stream = 0;               // For kMesh.
  MeshCall call = MeshCall::kJoin;  // For kMesh.
  std::string onward;               // For kMesh: the call is to be passed on to this host. See relay.hh.
  bool is_relayed = false;          // It has come that way.
  std::vector<std::string> silent;  // For kControl: hosts for which the caller has already waited in vain.
  uint32_t protocol = kProtocol;
  std::string version = SKEIN_VERSION;
  // The call must pass full-size packets both ways, which a path that has lost some of its MTU may
  // drop in silence.
  bool is_padded = false;

  // It goes with the greeting, and is also the answer that accepts it. It fills a jumbo frame.
  std::string padding() const { return is_padded ? std::string(9000, ' ') : std::string{}; }
};

std::string encode(const Greeting& greeting);
// Throws Refused for another protocol or version, and WireError for nonsense.
Greeting decode_greeting(std::string_view message);

// Connects, checks that it is `host` that answers, and greets it. Throws Refused or WireError, naming the
// host. `on_open` is called when the host's machine has taken the call, and may throw to end it.
std::shared_ptr<Connection> dial(const Credentials& self, const HostSpec& host, const Greeting& greeting,
                                 Deadline deadline, const std::function<void()>& on_open = {});
// The same, by way of another host.
std::shared_ptr<Connection> dial_through(const Credentials& self, const HostSpec& relay, const HostSpec& host,
                                         Greeting greeting, Deadline deadline);

// Waits until the host's name is known, which dial() would do within its deadline. Throws as that does.
void look_up(const HostSpec& host);

}  // namespace skein
