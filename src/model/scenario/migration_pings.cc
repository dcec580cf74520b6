#include "model/scenario/migration_pings.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/text.hh"

namespace skein {
namespace {

constexpr int64_t kWrap = 1 << 16;  // ICMP's numbers have 16 bits.

// A number counts on from the row before by the shorter way round. But a ping that left after that row was
// written cannot be an earlier one.
void unwrap_numbers(const InputFile& file, std::vector<Ping>& rows) {
  for (const Ping& row : rows)
    if (!row.number)
      refuse_ping(file, row.line, "this has no sequence number; give every ping its own, or none");
  const bool may_wrap = std::ranges::all_of(rows, [](const Ping& row) { return row.number < kWrap; });
  for (size_t at = 1; at < rows.size(); ++at) {
    const Ping& before = rows[at - 1];
    Ping& row = rows[at];
    int64_t advance = row.number.value() - before.number.value();
    if (may_wrap) advance = static_cast<int16_t>(advance);
    if (advance <= 0 && row.is_answered() && row.time - row.flight > before.time + std::chrono::seconds{1})
      advance = (advance % kWrap + kWrap - 1) % kWrap + 1;
    row.number = before.number.value() + advance;
  }
}

// Two runs of ping in one file would pass for a wrap, and for the loss of thousands in no time.
void refuse_restart(const InputFile& file, std::span<const Sample> sent) {
  const double step_s = to_seconds(median_step(sent));
  for (size_t at = 1; at < sent.size(); ++at) {
    const auto advance = static_cast<double>(sent[at].number.value() - sent[at - 1].number.value());
    if (to_seconds(sent[at].time - sent[at - 1].time) + 1 < (advance - 2) * step_s / 4) {
      refuse_ping(file, std::max(sent[at].line, sent[at - 1].line),
                  "the sequence numbers do not go on as the times do; keep to one run of ping");
    }
  }
}

// The number that follows `label`, up to the first of `ends`.
std::optional<double> number_after(std::string_view text, std::string_view label, std::string_view ends) {
  const size_t at = text.rfind(label);
  if (at == std::string_view::npos) return std::nullopt;
  text.remove_prefix(at + label.size());
  std::string digits{text.substr(0, text.find_first_of(ends))};
  std::ranges::replace(digits, ',', '.');
  return parse_number(digits);
}

// [1723489200.167948] 64 bytes from 100.64.0.1: icmp_seq=1 ttl=63 time=144 ms
// Only the signs are looked for, since ping translates its words.
Ping read_ping_line(const InputFile& file, size_t line, std::string_view text) {
  const std::optional<double> time_s = number_after(text.substr(0, text.find(']')), "[", "]");
  const std::optional<double> number = number_after(text, "icmp_seq=", " ");
  if (!time_s || *time_s < 0 || *time_s > 4e9)
    refuse_ping(file, line, "this reply has no time; record the log with ping -D");
  const size_t unit = text.rfind(" ms");
  const std::optional<double> trip_ms = number_after(text.substr(0, unit), "=", " ");
  const bool is_reply = unit != std::string_view::npos || text.find(" ttl=") != std::string_view::npos;
  if (!number || *number < 0 || *number >= kWrap ||
      (is_reply && (unit == std::string_view::npos || !trip_ms || *trip_ms < 0 || *trip_ms > 3.6e6)))
    refuse_ping(file, line, "this has no sequence number or no round trip; if it was cut short, remove it");
  Ping ping{{std::chrono::microseconds{std::llround(*time_s * 1e6)}, line, std::llround(*number)}};
  if (!is_reply) return ping;
  if (*trip_ms > 10'000)
    refuse_ping(file, line, "this round trip is over 10 s; remove it, to count it as lost");
  ping.flight = Nanos{std::llround(*trip_ms * 1e6)};
  ping.up_ns = ping.down_ns = *trip_ms * 1e6 / 2;
  return ping;
}

}  // namespace

SentPings earlier_as_sent(const InputFile& file, std::vector<Ping> rows, PingTimes times) {
  if (std::ranges::none_of(rows, &Ping::is_answered)) return {};
  const bool has_numbers = std::ranges::any_of(rows, [](const Ping& row) { return row.number.has_value(); });
  if (has_numbers) {
    unwrap_numbers(file, rows);
    std::ranges::stable_sort(rows, {}, &Ping::number);
  }
  SentPings sent{first_replies(rows)};
  std::vector<Ping>& pings = sent.answered;
  move_to_sending(file, pings, times);
  if (has_numbers) {
    refuse_restart(file, samples_of(pings));
    sent.lost_first = pings.front().number.value() - rows.front().number.value();
    sent.lost_last = rows.back().number.value() - pings.back().number.value();
  }
  for (size_t at = 1; at < pings.size(); ++at) {
    if (pings[at].time > pings[at - 1].time) continue;
    if (times != PingTimes::kArrival) {
      refuse_ping(
          file, pings[at].line,
          R"(this ping was not sent after the one before; give finer times, or set trace_times = "arrival")");
    }
    pings[at].time = pings[at - 1].time + Nanos{1};  // A round trip is rounded, and a reply is stamped late.
  }
  return sent;
}

std::optional<std::vector<PingRun>> read_earlier_ping_output(const InputFile& file) {
  std::string_view rest = plain_text(file.bytes, file.name);
  std::vector<Ping> rows;
  for (size_t line = 1; !rest.empty(); ++line) {
    const std::string_view text = trimmed(take_line(rest));
    if (text.find(" icmp_seq=") == std::string_view::npos) continue;
    // A table may quote ping in a column of remarks.
    if (rows.empty() && !text.starts_with('[') && text.find_first_of(",;\t|") != std::string_view::npos)
      break;
    rows.push_back(read_ping_line(file, line, text));
  }
  return rows.empty() ? std::nullopt : std::optional{std::vector<PingRun>{{std::move(rows)}}};
}

}  // namespace skein
