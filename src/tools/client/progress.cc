#include "tools/client/progress.hh"

#include <fmt/format.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/text.hh"

namespace skein {
namespace {

using Json = nlohmann::json;

// Three figures, as in 19.5 M.
std::string roughly(const Json& count) {
  auto value = count.get<double>();
  for (const char* const unit : {"", " k", " M"}) {
    if (value < 999.5) return fmt::format("{:.3g}{}", value, unit);
    value /= 1000;
  }
  return fmt::format("{:.{}f} G", value, value < 10 ? 2 : value < 100 ? 1 : 0);
}

// To the nearest, as the pages give it, but 100% only for the whole.
std::string percent(const Json& part, const Json& whole) {
  const double share = whole == 0 ? 0 : 100 * part.get<double>() / whole.get<double>();
  const double nearest = std::round(100 * share) / 100;
  return fmt::format("{:.2f}%", part < whole ? std::min(nearest, 99.99) : nearest);
}

double seconds(const Json& nanoseconds) { return nanoseconds.get<double>() / 1e9; }

std::string stage(const Json& summary) {
  const double time = seconds(summary.at("time_ns")), duration = seconds(summary.at("duration_ns"));
  if (time >= duration || !summary.at("stopped").is_null()) return "draining and saving";
  return fmt::format("{:5.1f} of {:g} s", time, duration);
}

std::string hosts_down(const Json& summary) {
  std::vector<std::string> names;
  for (const Json& host : summary.at("hosts")) {
    if (host.at("state") == "down") names.push_back(host.at("name"));
  }
  return names.empty() ? "" : fmt::format("{} down", fmt::join(names, ", "));
}

std::string describe_fates(const char* label, const Json& fates) {
  if (fates.at("offered") == 0) return {};
  if (fates.contains("mixed"))  // Only in results of 0.6.0.
    return fmt::format("  {:<10} {} packets, of which some were sampled\n", label,
                       roughly(fates.at("offered")));
  const uint64_t expired = fates.value("expired", uint64_t{0});
  std::string text = fmt::format("  {:<10} {} packets, {} delivered", label, roughly(fates.at("offered")),
                                 percent(fates.at("delivered"), fates.at("offered")));
  for (const std::string fate : {"queue_full", "no_link", "host_lost"}) {
    if (fates.at(fate) != 0) text += fmt::format(", {} {}", roughly(fates.at(fate)), fate);
    if (fate == "no_link" && expired > 0) text += fmt::format(" ({} whose TTL ran out)", roughly(expired));
  }
  return text + '\n';
}

std::string describe_unaddressed(const Json& real) {
  if (!real.contains("unaddressed") || real["unaddressed"].at("packets") == 0) return {};
  std::vector<std::string> senders;
  for (const Json& each : real["unaddressed"].at("most")) {
    senders.push_back(fmt::format("{} from {}", roughly(each.at("packets")), printable(each.at("from"))));
    const int protocol = each.at("protocol"), port = each.at("dst_port");
    if (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP)
      senders.back() += fmt::format(" to {} port {}", protocol == IPPROTO_TCP ? "TCP" : "UDP", port);
  }
  const Json& packets = real["unaddressed"].at("packets");
  return fmt::format("  {:<10} {} {} for addresses that no endpoint has: {}\n", "note", roughly(packets),
                     packets == 1 ? "packet was" : "packets were", fmt::join(senders, ", "));
}

std::string describe_exact_check(const Json& summary) {
  const Json check = summary.value("exact_check", Json());
  if (check.is_null()) return {};
  std::string text = fmt::format("  {:<10} the exact model took {:.1f} s, and gave the synthetic figures",
                                 "checked", check.at("wall_s").get<double>());
  if (check.at("pairs") == 0) return text + '\n';
  return text + fmt::format("; pairs are up to {:.2f} ms and {:.2f} points off\n",
                            1e3 * seconds(check.at("most_delay_off_ns")),
                            100 * check.at("most_loss_off").get<double>());
}

std::string describe_releases(const Json& summary) {
  const Json& releases = summary.at("releases");
  if (summary.at("offline") == true) {
    return fmt::format("  {:<10} {} in {:.1f} s, offline\n", "hops", roughly(releases.at("total")),
                       summary.at("wall_s").get<double>() - summary.at("startup_s").get<double>());
  }
  return fmt::format("  {:<10} {}, {} late, the worst by {:.2f} ms\n", "hops", roughly(releases.at("total")),
                     percent(releases.at("late"), releases.at("total")),
                     1e3 * seconds(releases.at("max_late_ns")));
}

}  // namespace

ProgressLine::ProgressLine() : terminal_(::isatty(STDERR_FILENO) == 1) {}

void ProgressLine::show(const std::string& summary_text) {
  const Json summary = Json::parse(summary_text);
  const std::string down = hosts_down(summary);
  const auto now = std::chrono::steady_clock::now();
  const bool changed = std::exchange(hosts_down_, down) != down;
  if (!terminal_ && !changed && now < next_line_) return;
  next_line_ = now + std::chrono::seconds{1};

  const bool is_replay = !summary.value("replay_of", Json()).is_null();
  const std::string line = fmt::format(
      "{}  {}{}{}  {} synthetic  {} real  {} late", stage(summary),
      is_replay ? "replaying" : summary.at("verdict").get<std::string>(), down.empty() ? "" : ": ", down,
      roughly(summary.at("synthetic").at("offered")), roughly(summary.at("real").at("offered")),
      percent(summary.at("releases").at("late"), summary.at("releases").at("total")));
  clear();
  // Wrapping is off while it is written, so that clearing it clears it all.
  std::fputs((terminal_ ? "\x1b[?7l" + line + "\x1b[?7h" : line + '\n').c_str(), stderr);
}

void ProgressLine::say(const std::string& words) {
  clear();
  std::fputs((words + '\n').c_str(), stderr);
}

void ProgressLine::clear() const {
  if (terminal_) std::fputs("\r\x1b[K", stderr);
}

std::string describe_background(const Json& summary) {
  const Json background = summary.value("background", Json::object());
  std::vector<std::string> settings;
  for (const auto& [key, value] : background.items()) {
    settings.push_back(key.ends_with("_ns")
                           ? fmt::format("{} {:g} ms", key.substr(0, key.size() - 3), 1e3 * seconds(value))
                           : fmt::format("{} {:g}", key, value.get<double>()));
  }
  return fmt::format("{}", fmt::join(settings, ", "));
}

std::string describe_summary(const Json& summary) {
  const bool running = summary.at("running");
  std::string text =
      fmt::format("{}: {}", printable(summary.at("name")), summary.at("verdict").get<std::string>());
  if (const std::string settings = describe_background(summary); !settings.empty())
    text += " (" + settings + ")";
  if (running) {
    text += fmt::format(" so far, at {:.1f} of {:g} s", seconds(summary.at("time_ns")),
                        seconds(summary.at("duration_ns")));
  } else if (!summary.at("stopped").is_null()) {
    text += fmt::format(", stopped at {:.1f} s", seconds(summary.at("stopped").at("time_ns")));
  }
  text += '\n';
  for (const Json& reason : summary.at("reasons"))
    text += fmt::format("  {:<10} {}\n", "because", printable(reason));
  if (const Json blame = summary.value("blame", Json()); !blame.is_null())
    text += fmt::format("  {:<10} {}\n", "cause", printable(blame.at("text")));
  for (const Json& warning : summary.value("warnings", Json::array()))
    text += fmt::format("  {:<10} {}\n", "warning", printable(warning));
  text += describe_fates("synthetic", summary.at("synthetic")) + describe_fates("real", summary.at("real"));
  text += describe_unaddressed(summary.at("real"));
  text += describe_releases(summary) + describe_exact_check(summary);
  if (summary.value("sync", "") == "loose") {  // A result saved by 0.1.0 has no such key.
    text +=
        fmt::format("  {:<10} loose, {} of hops out of order\n", "sync",
                    percent(summary.at("releases").at("out_of_order"), summary.at("releases").at("total")));
  }
  if (const std::string down = hosts_down(summary); !down.empty())
    text += fmt::format("  {:<10} {}\n", "hosts", down);
  for (const Json& app : summary.at("apps")) {
    if (app.contains("killed"))
      text += fmt::format("  {:<10} {} outlasted `grace`, so its output may be cut short\n", "killed",
                          printable(app.at("name")));
    if (app.contains("never_started"))
      text += fmt::format("  {:<10} {}: the run ended before its `start`\n",
                          app.at("failed") == true ? "failed" : "not run", printable(app.at("name")));
    if (app.at("failed") != true || app.contains("never_started")) continue;
    const std::string how = app.contains("cause")
                                ? printable(app.at("cause"))
                                : fmt::format("exited with status {}", app.at("status").get<int>());
    text += fmt::format("  {0:<10} {1} {2}; see apps/{1}.err\n", "failed", printable(app.at("name")), how);
  }
  return text;
}

std::string printable(const std::string& text) { return without_controls(text); }

}  // namespace skein
