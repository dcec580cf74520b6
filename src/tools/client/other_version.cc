#include "tools/client/other_version.hh"

#include <fmt/format.h>

#include "cluster/protocol/tagged.hh"
#include "cluster/transport/greeting.hh"

// Every version has the same Failure, Reserve and AskShutDown.
namespace skein {
namespace {

static_assert(std::is_same_v<std::variant_alternative_t<1, ControlMessage>, Failure> &&
              std::is_same_v<std::variant_alternative_t<2, ControlMessage>, Reserve> &&
              std::is_same_v<std::variant_alternative_t<12, ControlMessage>, AskShutDown>);

// Hosts of release 0.3.1 do not decline to stop while they are awaited, but their status tells. It starts
// with these fields, and they take today's AskStatus.
constexpr uint32_t kProtocolThatOnlyTells = 6;
static_assert(std::is_same_v<std::variant_alternative_t<4, ControlMessage>, AskStatus>);

struct OldStatus {
  uint8_t state = 0;
  std::string run, summary;
  std::vector<std::string> out_of_reach, awaited;
};
auto fields(OldStatus& m) { return std::tie(m.state, m.run, m.summary, m.out_of_reach, m.awaited); }

void refuse_if_awaited(ControlChannel host) {
  constexpr char kStatusTag = 5;
  host.send(AskStatus{});
  const std::string answer = host.receive_bytes();
  if (!answer.starts_with(kStatusTag)) throw WireError("it gave no status");
  const auto status = decode_fields<OldStatus>(std::string_view(answer).substr(1));
  if (!status.awaited.empty())
    throw HostDeclined(fmt::format("the client of run {} has yet to get its files", status.awaited.front()));
}

}  // namespace

// Only an idle host can be reserved, and it then takes no run.
std::string ask_other_version_to_end(const Cluster& cluster, const HostSpec& host,
                                     const std::string& refusal) {
  const Greeting greeting = greeting_wanted_by(refusal).value();
  const Credentials client{cluster.credentials, kClientName};
  const auto connect = [&] { return dial(client, host, greeting, after(HostDirectory::kAnswerWithin)); };
  try {
    ControlChannel reservation(connect());
    reservation.send(Reserve{"shutting-down"});
    if (const ControlMessage answer = reservation.receive(); std::holds_alternative<Failure>(answer))
      throw HostDeclined(std::get<Failure>(answer).message);
    if (greeting.protocol == kProtocolThatOnlyTells) refuse_if_awaited(ControlChannel(connect()));
    ControlChannel(connect()).ask<Done>(AskShutDown{});
    return {};
  } catch (const HostDeclined& why) {
    return fmt::format("{} runs skein {}, and is left running: {}", host.name, greeting.version, why.what());
  } catch (const WireError& error) {
    return fmt::format("{} runs skein {}, and may still be running: {}", host.name, greeting.version,
                       error.what());
  }
}

}  // namespace skein
