#include "cluster/transport/greeting.hh"

#include <fcntl.h>
#include <fmt/format.h>

#include "cluster/transport/codec.hh"
#include "cluster/transport/name_book.hh"
#include "cluster/transport/socket.hh"
#include "cluster/transport/tls_stream.hh"

namespace skein {
namespace {

template <typename Step>
auto naming(const HostSpec& host, const Step& step) {
  const std::string whom = fmt::format("host {} ({} port {})", host.name, host.address, host.port);
  try {
    return step();
  } catch (const Refused& refusal) {
    throw Refused(fmt::format("no access to {}: {}", whom, refusal.what()));
  } catch (const NobodyListens& error) {
    throw NobodyListens(fmt::format("cannot reach {}: {}", whom, error.what()));
  } catch (const Unanswered& error) {
    throw Unanswered(fmt::format("cannot reach {}: {}", whom, error.what()));
  } catch (const WireError& error) {
    throw WireError(fmt::format("cannot reach {}: {}", whom, error.what()));
  }
}

std::shared_ptr<Connection> greet_over(FileDescriptor socket, const Credentials& self, const HostSpec& host,
                                       const Greeting& greeting, Deadline deadline) {
  auto stream = std::make_unique<TlsStream>(self, std::move(socket), TlsStream::Role::kDialer);
  stream->shake_hands(deadline);
  if (stream->peer() != host.name) throw Refused(fmt::format("it is {} that answers there", stream->peer()));
  auto connection = std::make_shared<Connection>(std::move(stream));
  connection->send(encode(greeting), deadline);
  if (const std::string reason = connection->receive(deadline); reason != greeting.padding())
    throw Refused(reason);
  return connection;
}

}  // namespace

// The first two fields keep their place in every protocol, so that any two versions can refuse each other.
// A plain greeting for kControl keeps all its bytes, so that `cluster down` can stop any version's hosts.
std::string encode(const Greeting& greeting) {
  FieldWriter fields;
  fields.number(greeting.protocol).text(greeting.version);
  fields.number(greeting.service).text(greeting.run).number(greeting.stream);
  if (greeting.service == Service::kMesh)
    fields.number(greeting.call).text(greeting.onward).flag(greeting.is_relayed).text(greeting.padding());
  if (greeting.service != Service::kMesh && greeting.is_padded) fields.text(greeting.padding());
  for (const std::string& name : greeting.silent) fields.text(name);
  return fields.take();
}

Greeting decode_greeting(std::string_view message) {
  FieldReader fields{message};
  const auto protocol = fields.number<uint32_t>();
  const std::string_view version = fields.text();
  if (protocol != kProtocol || version != SKEIN_VERSION) {
    throw Refused(
        fmt::format("the host runs skein {} (protocol {}) and the caller {:.32} (protocol {}); install one "
                    "version everywhere",
                    SKEIN_VERSION, kProtocol, version, protocol));
  }
  Greeting greeting;
  greeting.service = fields.number<Service>();
  greeting.run = fields.text();
  greeting.stream = fields.number<uint8_t>();
  if (greeting.service == Service::kMesh) {
    greeting.call = fields.number<MeshCall>();
    greeting.onward = fields.text();
    greeting.is_relayed = fields.flag();
    greeting.is_padded = !fields.text().empty();
  }
  if (greeting.service != Service::kMesh && !fields.rest().empty()) {
    // No host's name has a space.
    greeting.is_padded = FieldReader{fields.rest()}.text().starts_with(' ');
    if (greeting.is_padded) fields.text();
  }
  while (!fields.rest().empty() && greeting.silent.size() < kMaxHosts)
    greeting.silent.emplace_back(fields.text());
  fields.expect_end();
  if (greeting.service > Service::kMirror || greeting.call > MeshCall::kRenewal)
    throw WireError("a greeting asks for an unknown service");
  return greeting;
}

std::shared_ptr<Connection> dial(const Credentials& self, const HostSpec& host, const Greeting& greeting,
                                 Deadline deadline, const std::function<void()>& on_open) {
  return naming(host, [&] {
    FileDescriptor socket = connect_to(host.address, host.port, deadline);
    if (on_open) on_open();
    return greet_over(std::move(socket), self, host, greeting, deadline);
  });
}

// Once the relay has answered, its own TLS session has done its job, and the socket leads to `host`.
std::shared_ptr<Connection> dial_through(const Credentials& self, const HostSpec& relay, const HostSpec& host,
                                         Greeting greeting, Deadline deadline) {
  const auto first_leg = dial(self, relay, {.service = Service::kMesh, .onward = host.name}, deadline);
  greeting.is_relayed = true;
  return naming(host, [&] {
    FileDescriptor socket{::fcntl(first_leg->descriptor(), F_DUPFD_CLOEXEC, 0), "duplicate a socket"};
    return greet_over(std::move(socket), self, host, greeting, deadline);
  });
}

void look_up(const HostSpec& host) {
  naming(host, [&] { addresses_of(host.address, host.port); });
}

}  // namespace skein
