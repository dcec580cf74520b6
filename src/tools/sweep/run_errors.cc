#include "tools/sweep/run_errors.hh"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "results/report/table_pieces.hh"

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

struct PacketErrors {
  PairErrors pairs;
  Nanos worst{0};
};

// As the verdict counts them: a dropped packet only if it is late, so that a flood hides no late delivery.
PacketErrors errors_in(ResultTable& rows, Nanos tolerated) {
  PacketErrors found;
  while (rows.next()) {
    const bool is_delivered = rows.has("released_ns");
    const Nanos error{rows.integer_or_zero("lag_ns") +
                      (is_delivered ? rows.integer("released_ns") - rows.integer("due_ns") : 0)};
    const bool is_over = error > tolerated;
    found.pairs[{rows.text("from"), rows.text("to")}] +=
        {is_over ? 1U : 0U, is_over || is_delivered ? 1U : 0U};
    found.worst = std::max(found.worst, error);
  }
  return found;
}

PairErrors count_packet_errors(const std::filesystem::path& packets, RunErrors& errors) {
  PairErrors pairs;
  read_in_pieces(
      ResultTable(packets, {"released_ns", "due_ns", "from", "to"}, {"lag_ns"}),
      [tolerated = errors.tolerance.error](ResultTable& rows) { return errors_in(rows, tolerated); },
      [&](const PacketErrors& some) {
        errors.worst = std::max(errors.worst, some.worst);
        for (const auto& [ends, over] : some.pairs) {
          pairs[ends] += over;
          errors.over += over;
        }
      });
  return pairs;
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

// What no tolerance excuses.
std::string flaw_of_run(const nlohmann::json& summary) {
  const nlohmann::json &verdict = summary.at("verdict"), &stop = summary.at("stopped");
  if (verdict == "degraded" || verdict == "incomplete") return "the run is " + verdict.get<std::string>();
  if (!summary.value("exact", false)) return "the run is not exact";
  if (!stop.is_null() && stop.at("reason") == "behind") return "the run fell behind and stopped";
  if (summary.value("/controller/late"_json_pointer, uint64_t{0}) > 0)
    return "a controller's late answer was dropped";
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
  if (!exists(result / "packets.csv")) {
    errors.excess = "packets.csv has been removed";
    return errors;
  }
  const PairErrors pairs = count_packet_errors(result / "packets.csv", errors);
  for (const std::string& excess :
       {flaw_of_run(summary), excess_of_packets(errors, pairs), excess_of_notices(result, summary, tolerance),
        excess_of_waits(summary, tolerance)}) {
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
