#include "tools/sweep/run_errors.hh"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "results/report/table_pieces.hh"
#include "results/verdict/evidence.hh"

namespace skein {
namespace {

using PairErrors = std::map<std::pair<std::string, std::string>, LateShare>;

double in_ms(Nanos span) { return 1e3 * to_seconds(span); }

int64_t end_ns_of(const nlohmann::json& summary) {
  const nlohmann::json& stop = summary.at("stopped");
  return stop.is_null() ? summary.at("duration_ns") : stop.at("time_ns");
}

bool exceeds(LateShare found, double share) {
  constexpr double kRounding = 1 + 1e-12;  // So that 7 of 100 are not over "7 %".
  return static_cast<double>(found.late) > share * kRounding * static_cast<double>(found.total);
}

using TimeSpans = std::vector<std::pair<Nanos, Nanos>>;

// In order, and with no overlap.
TimeSpans united(TimeSpans spans) {
  std::ranges::sort(spans);
  TimeSpans whole;
  for (const auto& [from, until] : spans) {
    if (whole.empty() || from > whole.back().second) whole.emplace_back(from, until);
    whole.back().second = std::max(whole.back().second, until);
  }
  return whole;
}

struct PacketErrors {
  PairErrors pairs;
  Nanos worst{0};
  Nanos first = Nanos::max(), last = Nanos::min();  // Packets were under way between these.
  TimeSpans overdue;  // While skein had kept one waiting for longer than the tolerated error.

  void operator+=(const PacketErrors& more) {
    for (const auto& [ends, over] : more.pairs) pairs[ends] += over;
    worst = std::max(worst, more.worst);
    first = std::min(first, more.first);
    last = std::max(last, more.last);
    overdue.insert(overdue.end(), more.overdue.begin(), more.overdue.end());
  }
};

// As the verdict counts them: a dropped packet only if it is late, so that a flood hides no late delivery.
PacketErrors errors_in(ResultTable& rows, Nanos tolerated) {
  PacketErrors found;
  while (rows.next()) {
    const bool is_delivered = rows.has("released_ns");
    const Nanos sent{rows.integer("sent_ns")}, lag{rows.integer_or_zero("lag_ns")};
    const Nanos due = is_delivered ? Nanos{rows.integer("due_ns")} : sent,
                released = is_delivered ? Nanos{rows.integer("released_ns")} : sent;
    const Nanos error = lag + released - due;
    const bool is_over = error > tolerated;
    found.pairs[{rows.text("from"), rows.text("to")}] +=
        {is_over ? 1U : 0U, is_over || is_delivered ? 1U : 0U};
    found.worst = std::max(found.worst, error);
    found.first = std::min(found.first, sent - lag);
    found.last = std::max(found.last, released);
    if (lag > tolerated) found.overdue.emplace_back(sent - lag + tolerated, sent);
    if (released - due > tolerated) found.overdue.emplace_back(due + tolerated, released);
  }
  found.overdue = united(std::move(found.overdue));
  return found;
}

PacketErrors count_packet_errors(const std::filesystem::path& packets, Nanos tolerated) {
  PacketErrors all;
  read_in_pieces(
      ResultTable(packets, {"released_ns", "due_ns", "sent_ns", "from", "to"}, {"lag_ns"}),
      [tolerated](ResultTable& rows) { return errors_in(rows, tolerated); },
      [&](const PacketErrors& some) { all += some; });
  return all;
}

// Each pair is judged too, so that a download's packets do not hide a call's.
std::string excess_of_packets(const RunErrors& errors, const PairErrors& pairs) {
  const double share = errors.tolerance.share;
  if (exceeds(errors.over, share))
    return fmt::format("{:.3g}% of real packets exceeded it, and {:g}% may", errors.over.percent(),
                       100 * share);
  for (const auto& [ends, over] : pairs) {
    if (over.is_too_large_for_a_pair() && exceeds(over, share) && !ends.second.empty())
      return fmt::format("{:.3g}% of packets from {} to {} exceeded it", over.percent(), ends.first,
                         ends.second);
  }
  return "";
}

// The spans may take `share` of the time between `from` and `until`.
std::string excess_of_time(std::string_view what, const TimeSpans& spans, Nanos from, Nanos until,
                           double share) {
  if (until <= from) return "";
  Nanos taken{0};
  for (const auto& [begin, end] : united(spans))
    taken += std::clamp(end, from, until) - std::clamp(begin, from, until);
  const LateShare time{static_cast<uint64_t>(taken.count()), static_cast<uint64_t>((until - from).count())};
  if (!exceeds(time, share)) return "";
  return fmt::format("{} beyond it for {:.3g}% of the time, and may be for {:g}%", what, time.percent(),
                     100 * share);
}

// While some endpoint's host had stood still for longer than the tolerated error.
TimeSpans stalled_spans(const std::filesystem::path& stalls, Nanos tolerated) {
  TimeSpans spans;
  if (!exists(stalls)) return spans;
  for (ResultTable rows(stalls, {"time_ns", "length_ns", "endpoints"}); rows.next();) {
    const Nanos time{rows.integer("time_ns")}, length{rows.integer("length_ns")};
    if (length > tolerated && rows.integer("endpoints") > 0)
      spans.emplace_back(time + tolerated, time + length);
  }
  return spans;
}

// A machine that stands still stops its applications too, so few packets are late, or none. The packets' own
// span is judged as well, so that a long idle run does not hide a stall in a short call.
std::string excess_of_stalls(const TimeSpans& stalled, const PacketErrors& packets, Nanos end, double share) {
  constexpr std::string_view kWhat = "endpoints' hosts were stalled";
  const std::string in_run = excess_of_time(kWhat, stalled, Nanos{0}, end, share);
  return in_run.empty() ? excess_of_time(kWhat, stalled, packets.first, packets.last, share) : in_run;
}

std::string excess_of_notices(const std::filesystem::path& result, const nlohmann::json& summary,
                              const Tolerance& tolerance) {
  if (summary.value("/notices/late"_json_pointer, uint64_t{0}) == 0) return "";
  const int64_t end_ns = end_ns_of(summary);
  const Nanos limit = std::max(tolerance.error, kNoticeLateAfter);
  LateShare over;
  for (ResultTable table(result / "notices.csv", {"due_ns", "sent_ns", "missed"}); table.next();) {
    if (table.integer("missed") != 0 || table.integer("due_ns") >= end_ns) continue;
    over += {Nanos{table.integer_or_zero("sent_ns") - table.integer("due_ns")} > limit ? 1U : 0U, 1};
  }
  if (!exceeds(over, tolerance.share)) return "";
  return fmt::format("{} of {} notices were over {:g} ms late", over.late, over.total, in_ms(limit));
}

// Applications that stand still send nothing, so packets do not show these.
std::string excess_of_waits(const nlohmann::json& summary, const Tolerance& tolerance) {
  for (const nlohmann::json& app : summary.at("apps")) {
    const Nanos late{app.value("start_late_ns", int64_t{0})};
    if (late > std::max(tolerance.error, kStartLateAfter))
      return fmt::format("{} began {:.0f} ms late", app.at("name").get<std::string>(), in_ms(late));
  }
  for (const nlohmann::json& stall : summary.value("stalls", nlohmann::json::array())) {
    const Nanos length{stall.at("length_ns").get<int64_t>()};
    if (length > tolerance.error && stall.at("time_ns") < end_ns_of(summary))
      return fmt::format("{} stood still for {:.1f} s", stall.at("host").get<std::string>(),
                         to_seconds(length));
  }
  return "";
}

std::string lack_of_tables(const std::filesystem::path& result) {
  if (!exists(result / "packets.csv")) return "packets.csv has been removed";
  return exists(result / "stalls.csv") ? ""
                                       : "it has no stalls.csv, which releases before 0.5.0 did not write";
}

// What no tolerance excuses. That includes every cause of `late` for which this file has no measure.
std::string flaw_of_run(const nlohmann::json& summary) {
  const nlohmann::json &verdict = summary.at("verdict"), &stop = summary.at("stopped");
  if (verdict == "degraded" || verdict == "incomplete") return "the run is " + verdict.get<std::string>();
  if (!summary.value("repeatable", summary.value("exact", false))) return "the run is not exact";
  if (!stop.is_null() && stop.at("reason") == "behind") return "the run fell behind and stopped";
  for (const std::string& reason : summary.at("reasons").get<std::vector<std::string>>()) {
    if (!is_about_timing_alone(reason)) return reason.substr(0, reason.find(';'));
  }
  return "";
}

}  // namespace

std::string RunErrors::text() const {
  return fmt::format("{}: {} of {} real packets were over {:g} ms late, and the worst error was {:.2f} ms",
                     is_within() ? "within the tolerance" : "beyond the tolerance, since " + excess,
                     over.late, over.total, in_ms(tolerance.error), in_ms(worst));
}

RunErrors measure_errors(const std::filesystem::path& result, const nlohmann::json& summary,
                         const Tolerance& tolerance) {
  RunErrors errors{.tolerance = tolerance,
                   .p99 = Nanos{summary.at("real").value("error_p99_ns", int64_t{0})}};
  const PacketErrors packets = exists(result / "packets.csv")
                                   ? count_packet_errors(result / "packets.csv", tolerance.error)
                                   : PacketErrors{};
  errors.worst = packets.worst;
  for (const auto& [ends, over] : packets.pairs) errors.over += over;
  TimeSpans held_up = stalled_spans(result / "stalls.csv", tolerance.error);
  errors.excess = excess_of_stalls(held_up, packets, Nanos{end_ns_of(summary)}, tolerance.share);
  errors.was_stalled = !errors.is_within();
  held_up.insert(held_up.end(), packets.overdue.begin(), packets.overdue.end());
  for (const std::string& excess :
       {lack_of_tables(result), flaw_of_run(summary), excess_of_packets(errors, packets.pairs),
        excess_of_notices(result, summary, tolerance), excess_of_waits(summary, tolerance),
        excess_of_time("packets were held up", held_up, packets.first, packets.last, tolerance.share)}) {
    if (errors.excess.empty()) errors.excess = excess;
  }
  return errors;
}

nlohmann::json errors_as_json(const RunErrors& errors) {
  return {{"error_ns", errors.tolerance.error.count()},
          {"share", errors.tolerance.share},
          {"within", errors.is_within()},
          {"excess", errors.excess},
          {"packets", errors.over.total},
          {"packets_over", errors.over.late},
          {"error_p99_ns", errors.p99.count()},
          {"error_max_ns", errors.worst.count()}};
}

RunErrors errors_from_json(const nlohmann::json& json) {
  const auto time = [&](const char* key) { return Nanos{json.at(key).get<int64_t>()}; };
  return {.tolerance = {time("error_ns"), json.at("share")},
          .over = {json.at("packets_over"), json.at("packets")},
          .p99 = time("error_p99_ns"),
          .worst = time("error_max_ns"),
          .excess = json.at("excess")};
}

}  // namespace skein
