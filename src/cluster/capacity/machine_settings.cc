#include "cluster/capacity/machine_settings.hh"

#include <fstream>
#include <iterator>

#include "base/cgroup.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

Json or_null(std::optional<double> value) { return value ? Json(*value) : Json{}; }

// None where this kernel, or this network namespace, lacks the setting.
std::vector<std::string> sysctl_words(std::string_view name) {
  std::ifstream file{std::filesystem::path{"/proc/sys"} / name};
  return {std::istream_iterator<std::string>{file}, {}};
}

Json sysctl_text(std::string_view name) {
  const std::vector<std::string> words = sysctl_words(name);
  return words.empty() ? Json{} : Json(words.front());
}

Json sysctl_number(std::string_view name) {
  const Json text = sysctl_text(name);
  return text.is_null() ? text : Json::parse(text.get<std::string>());
}

// Cores that are not among `cores`, but are SMT siblings of one that is.
Cores siblings_outside(const Cores& cores) {
  std::ifstream file{std::filesystem::path{kCpuFolder} / "online"};
  std::string online;
  if (!(file >> online)) return {};
  const auto is_inside = [&](unsigned core) { return std::ranges::binary_search(cores, core); };
  Cores outside;
  for (const Cores& siblings : physical_cores(parse_cores(online))) {
    if (std::ranges::any_of(siblings, is_inside))
      std::ranges::remove_copy_if(siblings, std::back_inserter(outside), is_inside);
  }
  std::ranges::sort(outside);
  return outside;
}

Lines priority_lines(const Json& settings) {
  const int nice = settings["nice"];
  if (nice < 0) return {fmt::format("threads that poll on cores of their own run at nice {}", nice)};
  return {"ordinary, so other work on the same cores can make a run late",
          R"(to allow more, add "USER - nice -20" to /etc/security/limits.conf and log in again)"};
}

Lines core_lines(const Json& settings) {
  const unsigned logical = settings["cores"], physical = settings["physical_cores"];
  Lines lines{logical == physical
                  ? fmt::format("{}, none an SMT sibling of another", logical)
                  : fmt::format("{} on {}; with --cores, polling threads share one only when all are taken",
                                logical, counted(physical, "physical core"))};
  if (const Cores outside = settings["siblings_outside"]; !outside.empty()) {
    lines.push_back(
        fmt::format("work on their SMT siblings ({}) slows them: give --cores whole physical cores",
                    fmt::join(outside, ",")));
  }
  return lines;
}

Lines cgroup_lines(const Json& limits) {
  Lines lines;
  if (!limits["cores"].is_null()) {
    lines.push_back(
        fmt::format("processor time for {:g} cores; a run that takes more is stopped, and is late",
                    limits["cores"].get<double>()));
  }
  if (!limits["memory_bytes"].is_null()) lines.push_back(amount(limits["memory_bytes"], "B") + " of memory");
  if (!limits["tasks"].is_null())
    lines.push_back(fmt::format("{:.0f} threads and processes", limits["tasks"].get<double>()));
  return lines.empty() ? Lines{"no limit on processor time, memory or threads"} : lines;
}

Lines buffer_lines(const Json& settings) {
  // A program that sets SO_RCVBUF or SO_SNDBUF gets no more, and needs about this for 200 Mbit/s over 150 ms.
  constexpr uint64_t kAmpleBytes = 4 << 20;
  const Json &receive = settings["rmem_max"], &send = settings["wmem_max"];
  if (receive.is_null() || send.is_null()) return {"their caps cannot be read from this network namespace"};
  Lines lines{fmt::format("a socket may ask for {} to receive and {} to send", amount(receive, "B"),
                          amount(send, "B"))};
  if (std::min(receive, send) < kAmpleBytes) {
    lines.push_back(fmt::format(
        "that can slow QUIC and `iperf3 -w`: `sysctl net.core.rmem_max={0} net.core.wmem_max={0}`",
        kAmpleBytes));
  }
  return lines;
}

Lines congestion_lines(const Json& settings) {
  const Lines names = settings["congestion_controls"];
  if (names.empty()) return {"the controls on offer cannot be read from this network namespace"};
  Lines lines{
      fmt::format("Linux {} offers {}", settings["kernel"].get<std::string>(), fmt::join(names, ", "))};
  if (std::ranges::count(names, "bbr") == 0) lines.emplace_back("`modprobe tcp_bbr` adds bbr");
  // Absent from an older host.
  const Lines allowed = settings.value("allowed_congestion_controls", Lines{});
  Lines barred;
  std::ranges::remove_copy_if(names, std::back_inserter(barred),
                              [&](const std::string& name) { return std::ranges::count(allowed, name) > 0; });
  if (allowed.empty() || barred.empty()) return lines;
  lines.push_back(
      fmt::format(R"(endpoints cannot have {} until `sysctl net.ipv4.tcp_allowed_congestion_control="{}"`)",
                  fmt::join(barred, " or "), fmt::join(names, " ")));
  if (std::ranges::count(barred, "reno") > 0)
    lines.emplace_back("without reno, an ordinary user's hosts may be slower to reach each other");
  return lines;
}

}  // namespace

Json machine_settings(const Cores& cores) {
  const Cores used = cores.empty() ? allowed_cores() : cores;
  const CgroupLimits limits = cgroup_limits();
  return {{"kernel", sysctl_text("kernel/osrelease")},
          {"nice", best_nice()},
          {"cores", used.size()},
          {"physical_cores", physical_cores(used).size()},
          {"siblings_outside", siblings_outside(used)},
          {"cgroup",
           {{"cores", or_null(limits.cores)},
            {"memory_bytes", or_null(limits.memory_bytes)},
            {"tasks", or_null(limits.tasks)}}},
          {"rmem_max", sysctl_number("net/core/rmem_max")},
          {"wmem_max", sysctl_number("net/core/wmem_max")},
          {"congestion_controls", sysctl_words("net/ipv4/tcp_available_congestion_control")},
          {"allowed_congestion_controls", sysctl_words("net/ipv4/tcp_allowed_congestion_control")}};
}

std::string machine_settings_text(const Json& settings) {
  return headed("priority", priority_lines(settings)) + headed("cores", core_lines(settings)) +
         headed("cgroup", cgroup_lines(settings["cgroup"])) + headed("buffers", buffer_lines(settings)) +
         headed("congestion", congestion_lines(settings));
}

}  // namespace skein
