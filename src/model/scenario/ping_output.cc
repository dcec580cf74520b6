#include "model/scenario/ping_output.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/text.hh"
#include "model/scenario/ping_numbers.hh"

namespace skein {
namespace {

constexpr std::string_view kPingDigits = "0123456789";

struct PrintedNumber {
  double value = -1;
  std::string_view before, after;  // The text since the number before, and all that follows.
};

// The numbers that follow `sign`, or all if it is empty. Their fractions may follow a comma.
std::vector<PrintedNumber> numbers_after(std::string_view text, std::string_view sign) {
  std::vector<PrintedNumber> numbers;
  size_t taken = 0;
  for (size_t at = text.find_first_of(kPingDigits); at != text.npos;
       at = text.find_first_of(kPingDigits, at)) {
    size_t end = std::min(text.find_first_not_of(kPingDigits, at), text.size());
    if (end + 1 < text.size() && (text[end] == '.' || text[end] == ',') &&
        kPingDigits.find(text[end + 1]) != text.npos)
      end = std::min(text.find_first_not_of(kPingDigits, end + 1), text.size());
    if (trimmed(text.substr(0, at)).ends_with(sign)) {
      std::string digits{text.substr(at, end - at)};
      std::ranges::replace(digits, ',', '.');
      numbers.push_back(
          {parse_number(digits).value_or(-1), text.substr(taken, at - taken), text.substr(end)});
      taken = end;
    }
    at = end;
  }
  return numbers;
}

bool has_stamp(std::string_view text) {
  return text.starts_with('[') && text.find_first_of(kPingDigits) == 1;
}

// [1723489200.167948] 64 bytes from 100.64.0.1: icmp_seq=1 ttl=63 time=144 ms
// Ping translates every word, so a line is known by its `=`: the first gives the number, and in a reply,
// which has three or more, the last gives the round trip.
Ping ping_in(const InputFile& file, size_t line, std::string_view text,
             std::span<const PrintedNumber> fields) {
  const std::vector<PrintedNumber> stamp = numbers_after(text.substr(0, text.find(']')), "");
  if (!has_stamp(text) || stamp.size() != 1 || stamp[0].value < 0 || stamp[0].value > 4e9)
    refuse_ping(file, line, "this reply has no time; record the log with ping -D");
  const bool is_reply =
      fields.size() > 2 || (fields.size() == 2 && trimmed(fields[1].before).find(' ') == text.npos);
  if (fields.empty() || fields[0].value < 0 || fields[0].value >= kPingNumbers ||
      (is_reply && (fields.size() < 3 || fields.back().value < 0 || fields.back().after.empty())))
    refuse_ping(file, line, "this has no sequence number or no round trip; if it was cut short, remove it");
  Ping ping{
      {std::chrono::microseconds{std::llround(stamp[0].value * 1e6)}, line, std::llround(fields[0].value)}};
  if (!is_reply) return ping;
  const double trip_ms = fields.back().value;
  if (trip_ms > 10'000)
    refuse_ping(file, line, "this round trip is over 10 s; remove it, to count it as lost");
  ping.flight = Nanos{std::llround(trip_ms * 1e6)};
  ping.up_ns = ping.down_ns = trip_ms * 1e6 / 2;
  return ping;
}

// PING host (address) 56(84) bytes of data.
std::string_view target_in(std::string_view heading) {
  heading = trimmed(heading.substr(std::string_view{"PING"}.size()));
  return heading.substr(0, heading.find_first_of(" ("));
}

}  // namespace

std::optional<std::vector<PingRun>> read_ping_output(const InputFile& file) {
  std::string_view rest = plain_text(file.bytes, file.name), above, target;
  std::vector<PingRun> runs(1);
  bool has_rows = false;
  for (size_t line = 1; !rest.empty(); ++line) {
    const std::string_view text = trimmed(take_line(rest));
    const bool is_below_rule = above.starts_with("--- ") && above.ends_with("---");
    above = text;
    if (text.starts_with("PING ")) {
      if (has_rows && !target.empty() && target != target_in(text))
        refuse_ping(file, line,
                    "this run pings another host than the one before; give each host its own file");
      target = target_in(text);
      runs.push_back({.has_heading = true});
    } else if (text.starts_with("ping: connect: ") || text.starts_with("connect: ")) {
      // A run that found no route, and so sent nothing.
      runs.push_back({.totals = PingRun::Totals{.line = line}});
      runs.emplace_back();
    } else if (is_below_rule) {
      // 100 packets transmitted, 40 received, 60% packet loss, time 9900ms
      const std::vector<PrintedNumber> counts = numbers_after(text, "");
      if (counts.size() > 1 && std::ranges::max(counts, {}, &PrintedNumber::value).value < 1e12) {
        runs.back().totals = {
            std::llround(counts[0].value), std::llround(counts[1].value), line,
            std::chrono::milliseconds{counts.size() > 3 ? std::llround(counts.back().value) : 0}};
      }
      runs.emplace_back();
    } else if (has_stamp(text) ? text.find('=') != text.npos : text.find(" icmp_seq=") != text.npos) {
      // A table may quote ping in a column of remarks.
      if (!has_rows && !text.starts_with('[') && text.find_first_of(",;\t|") != text.npos) break;
      runs.back().rows.push_back(ping_in(file, line, text, numbers_after(text, "=")));
      has_rows = true;
    }
  }
  std::erase_if(runs, [](const PingRun& run) { return run.rows.empty() && !run.totals; });
  return has_rows ? std::optional{std::move(runs)} : std::nullopt;
}

}  // namespace skein
