#include "model/scenario/cut.hh"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/host_set.hh"

namespace skein {

std::string runs_text(std::span<const HostId> host_of) {
  std::string text;
  for (auto first = host_of.begin(), end = first; first != host_of.end(); first = end) {
    end = std::find_if(first, host_of.end(), [&](HostId host) { return host != *first; });
    text += fmt::format("{}{}*{}", text.empty() ? "" : " ", index_of(*first), end - first);
  }
  return text;
}

std::optional<std::vector<HostId>> parse_runs(std::string_view text, size_t satellites) {
  const auto take = [&](size_t& number, std::string_view after) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    text.remove_prefix(static_cast<size_t>(end - text.data()));
    const bool is_followed = text.starts_with(after);
    if (is_followed) text.remove_prefix(after.size());
    return error == std::errc{} && (is_followed || text.empty());
  };
  std::vector<HostId> host_of;
  while (!text.empty()) {
    size_t host = 0, count = 0;
    if (!take(host, "*") || !take(count, " ") || host >= kMaxHosts || count > satellites - host_of.size())
      return std::nullopt;
    host_of.insert(host_of.end(), count, static_cast<HostId>(host));
  }
  return host_of.size() == satellites ? std::optional{std::move(host_of)} : std::nullopt;
}

std::string table_text_of(const TimedCut& cut) {
  return fmt::format("\n[[background.cuts]]\nat = \"{} ms\"\nhosts = \"{}\"\n", to_ns(cut.at) / 1'000'000,
                     runs_text(cut.host_of));
}

unsigned hosts_for(std::span<const TimedCut> cuts) {
  unsigned hosts = 1;
  for (const TimedCut& cut : cuts) {
    for (const HostId host : cut.host_of) hosts = std::max(hosts, index_of(host) + 1U);
  }
  return hosts;
}

}  // namespace skein
