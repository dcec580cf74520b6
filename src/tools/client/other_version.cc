#include "tools/client/other_version.hh"

#include <fmt/format.h>

#include <regex>

#include "cluster/transport/greeting.hh"

// Every version has the same words for refusing another, and the same three messages that are used here.
namespace skein {
namespace {

static_assert(std::is_same_v<std::variant_alternative_t<1, ControlMessage>, Failure> &&
              std::is_same_v<std::variant_alternative_t<2, ControlMessage>, Reserve> &&
              std::is_same_v<std::variant_alternative_t<12, ControlMessage>, AskShutDown>);

std::optional<Greeting> greeting_wanted_by(const std::string& refusal) {
  static const std::regex kVersion(R"(the host runs skein (\S{1,32}) \(protocol ([0-9]{1,9})\))");
  std::smatch found;
  if (!std::regex_search(refusal, found, kVersion)) return std::nullopt;
  return Greeting{.protocol = static_cast<uint32_t>(std::stoul(found[2])), .version = found[1]};
}

}  // namespace

bool is_of_other_version(const std::string& refusal) { return greeting_wanted_by(refusal).has_value(); }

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
