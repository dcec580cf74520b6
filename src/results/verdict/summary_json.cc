#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/errors.hh"
#include "results/verdict/names.hh"
#include "results/verdict/summary.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<std::string_view, 7> kVerdictNames = {"valid", "usable",   "unchecked", "inexact",
                                                           "late",  "degraded", "incomplete"};

int exit_status(Verdict verdict, bool strict, bool app_failed) {
  const int status = exit_status_of(verdict, strict);
  return status == 0 && app_failed ? 6 : status;
}

double rounded_seconds(Nanos span) {
  return std::chrono::duration<double>(std::chrono::round<std::chrono::milliseconds>(span)).count();
}

Json fates_json(const FateCounts& fates, const Json& more) {
  Json json = {{"offered", fates.offered},
               {"delivered", fates.delivered},
               {"queue_full", fates.queue_full},
               {"no_link", fates.no_link},
               {"host_lost", fates.host_lost}};
  json.update(more);
  return json;
}

Json move_json(const MoveSummary& move, Json times) {
  times.update({{"from", move.from},
                {"to", move.to},
                {"first", move.satellites.first},
                {"last", move.satellites.last},
                {"count", move.satellites.count}});
  return times;
}

Json moves_json(std::span<const MoveSummary> moves) {
  Json json = Json::array();
  for (const MoveSummary& move : moves) json.push_back(move_json(move, {{"time_ns", to_ns(move.time)}}));
  return json;
}

Json takeovers_json(std::span<const TakeoverSummary> takeovers) {
  Json json = Json::array();
  for (const auto& [move, lost, back] : takeovers) {
    json.push_back(
        move_json(move, {{"lost_ns", to_ns(lost)}, {"down_ns", to_ns(move.time)}, {"back_ns", to_ns(back)}}));
  }
  return json;
}

Json host_json(const HostSummary& host) {
  Json endpoints = Json::array();
  for (const LostEndpoint& endpoint : host.endpoints_down)
    endpoints.push_back(
        {{"name", endpoint.name},
         {"last_packet", endpoint.last_packet ? Json(index_of(*endpoint.last_packet)) : Json()},
         {"unrecorded_after_ns", to_ns(endpoint.unrecorded_after)}});
  Json satellites = Json::array();
  for (const SatelliteRun& run : host.satellites)
    satellites.push_back({{"first", run.first}, {"last", run.last}, {"count", run.count}});
  return {{"name", host.name},
          {"state", host.down ? "down" : "up"},
          {"down_at_ns", host.down_at ? Json(to_ns(*host.down_at)) : Json()},
          {"lost_by", host.lost_by},
          {"nodes_down", host.nodes_down},
          {"terminals_down", host.terminals_down},
          {"endpoints_down", endpoints},
          {"satellites", satellites},
          {"kernel", host.platform.kernel.empty() ? Json() : Json(host.platform.kernel)},
          {"congestion_control", host.platform.congestion_controls},
          {"cpu_s", rounded_seconds(host.usage.cpu)},
          {"peak_rss_bytes", host.usage.peak_rss_bytes},
          {"clock_error_ns", host.usage.clock_error.count()}};
}

Json waits_json(const Waits& waits, const Summary& summary) {
  const std::vector<HostSummary>& hosts = summary.hosts;
  Json peers = Json::object();
  for (size_t peer = 0; peer < std::min<size_t>(hosts.size(), kMaxHosts); ++peer)
    if (waits.for_peer[peer] > Nanos{0}) peers[hosts[peer].name] = waits.for_peer[peer].count();
  const auto rounded = [](double load) { return std::round(1000 * load) / 1000; };
  Json json{{"span_ns", waits.span.count()},
            {"behind_ns", waits.behind.count()},
            {"workers_ns", waits.for_workers.count()},
            {"edge_ns", waits.for_edge.count()},
            {"link_state_ns", waits.for_link_state.count()},
            {"peers_ns", waits.for_peers().count()},
            {"peer_ns", peers},
            {"busiest_load", rounded(waits.busiest_load)},
            {"mean_load", rounded(waits.mean_load)},
            {"stolen_ns", waits.stolen.count()}};
  if (summary.part_format > 8) json["task_load"] = rounded(waits.task_load);
  if (waits.has_lead()) json["least_lead_left_ns"] = waits.lead_left.count();
  return json;
}

Json stalls_json(std::span<const HostSummary> hosts) {
  Json stalls = Json::array();
  for (const HostSummary& host : hosts) {
    for (const HostStall& stall : host.stalls)
      stalls.push_back(
          {{"host", host.name}, {"time_ns", to_ns(stall.time)}, {"length_ns", stall.length.count()}});
  }
  return stalls;
}

Json blame_json(const std::optional<Blame>& blame) {
  if (!blame) return nullptr;
  return {{"cause", name_of(blame->cause)},
          {"host", blame->host.empty() ? Json() : Json(blame->host)},
          {"text", blame->text}};
}

Json stop_json(const std::optional<Stop>& stop) {
  if (!stop) return nullptr;
  return {{"reason", name_of(stop->reason)}, {"time_ns", to_ns(stop->time)}};
}

Json notes_json(const PacketNotes& notes) {
  Json most = Json::array();
  for (const PacketNotes::Strays& each : notes.most_unaddressed)
    most.push_back({{"from", each.from},
                    {"protocol", each.protocol},
                    {"dst_port", each.dst_port},
                    {"packets", each.packets}});
  return {{"expired", notes.expired},
          {"joined", notes.joined},
          {"unaddressed", {{"packets", notes.unaddressed}, {"most", most}}}};
}

Json synthetic_json(const Totals& totals, uint32_t part_format) {
  Json json = fates_json(totals.synthetic, {{"hops", totals.synthetic_hops},
                                            {"mean_delay_ns", mean_delay_ns(totals)},
                                            {"digest", fmt::format("{:016x}", totals.synthetic_digest)}});
  if (part_format > 5) json["skipped"] = totals.synthetic_skipped;
  if (totals.synthetic_looped > 0) json["loop"] = totals.synthetic_looped;
  if (totals.synthetic_dead_next_hop > 0) json["dead_next_hop"] = totals.synthetic_dead_next_hop;
  return json;
}

Json exact_check_json(const ExactCheck& check, uint32_t part_format) {
  constexpr size_t kMostListed = 100;
  Json worst = Json::array();
  for (const auto& [from, to, pair] :
       std::span{check.pairs}.first(std::min(check.pairs.size(), kMostListed))) {
    const PairDifference& figures = pair.whole();
    const std::optional<Nanos> delay_off = figures.delay_off();
    worst.push_back({{"from", from},
                     {"to", to},
                     {"packets", figures.run.packets()},
                     {"delay_off_ns", delay_off ? Json(delay_off->count()) : Json()},
                     {"loss_off", figures.loss_off()},
                     {"agrees", pair.agrees()}});
  }
  Nanos most_delay{0};
  double most_loss = 0;
  for (const ExactCheck::Pair& pair : check.pairs) {
    most_delay = std::max(most_delay, std::chrono::abs(pair.check.whole().delay_off().value_or(Nanos{0})));
    most_loss = std::max(most_loss, std::abs(pair.check.whole().loss_off()));
  }
  return {{"pairs", check.pairs.size()},
          {"pairs_off", check.pairs_off()},
          {"most_delay_off_ns", most_delay.count()},
          {"most_loss_off", most_loss},
          {"worst", worst},
          {"wall_s", rounded_seconds(check.wall)},
          {"synthetic_as_run", synthetic_json(check.as_run, part_format)}};
}

void add_counts(Json& json, const Summary& summary) {
  const Totals& totals = summary.totals;
  json["synthetic"] = synthetic_json(totals, summary.part_format);
  if (summary.exact_check) {
    json["exact_check"] = exact_check_json(*summary.exact_check, summary.part_format);
  } else if (summary.part_format > 9 && !summary.background.is_exact()) {
    json["exact_check"] = nullptr;
  }
  if (summary.part_format > 8 && summary.hosts.size() > 1)
    json["crossings"] = std::reduce(totals.synthetic_sent.begin(), totals.synthetic_sent.end());
  json["real"] =
      fates_json(totals.real, {{"late", totals.real_late},
                               {"slipped", totals.real_slipped},
                               {"error_p99_ns", summary.running ? Json() : Json(summary.error_p99.count())}});
  json["real"].update(summary.running ? Json{{"late_drops", totals.real_late_drops}}
                                      : notes_json(summary.packet_notes));
  if (!summary.front_host.empty()) json["front_host"] = summary.front_host;
  if (summary.background.has_lead() && !summary.running) json["real"]["rough"] = summary.packet_notes.rough;
  json["releases"] = {{"total", totals.releases.total},
                      {"early", totals.releases.early},
                      {"late", totals.releases.late},
                      {"max_late_ns", totals.releases.max_late.count()},
                      {"out_of_order", totals.releases.out_of_order}};
  json["epochs"] = {{"applied", summary.epochs_applied}, {"late", summary.epochs_late}};
  if (summary.part_format > 2) json["notices"] = {{"late", summary.notices_late}};
  json["handovers"] = {{"total", summary.handovers},
                       {"cross_host", summary.cross_host_handovers},
                       {"unplaced", summary.most_unplaced}};
  json["pool"] = {{"leaked", summary.leaked}};
  json["emulator"] = {{"dropped_packets", totals.emulator_drops}, {"lost_records", summary.lost_records}};
}

// Only the settings that are on. The verdict's line and the report name each by its key, less any "_ns".
Json background_json(const Background& background) {
  Json json = Json::object();
  if (background.sample < 1) json["sample"] = background.sample;
  if (background.has_lead()) json["lead_ns"] = background.lead.count();
  if (background.has_slack()) json["slack_ns"] = background.slack.count();
  return json;
}

Json app_json(const AppExit& app, uint32_t part_format) {
  if (app.is_lost) return {{"name", app.name}, {"status", nullptr}, {"failed", false}, {"lost", true}};
  Json entry{
      {"name", app.name}, {"status", app.never_started ? Json{} : Json(app.status)}, {"failed", app.failed}};
  if (part_format >= 5 && !app.never_started) entry["start_late_ns"] = app.start_late.count();
  if (!app.cause.empty()) entry["cause"] = app.cause;
  if (app.killed) entry["killed"] = true;
  if (app.never_started) entry["never_started"] = true;
  return entry;
}

}  // namespace

std::string_view name_of(Verdict verdict) { return kVerdictNames.at(index_of(verdict)); }

Verdict verdict_named(std::string_view name) {
  const auto* found = std::find(kVerdictNames.begin(), kVerdictNames.end(), name);
  if (found == kVerdictNames.end()) throw InputError(fmt::format("\"{}\" is no verdict", name));
  return static_cast<Verdict>(found - kVerdictNames.begin());
}

std::string_view name_of(Proof proof) {
  return std::array<std::string_view, 4>{"not_needed", "missing", "skipped", "replayed"}.at(index_of(proof));
}

int exit_status_of(Verdict verdict, bool strict) {
  return std::array{0, strict ? 4 : 0, 4, 4, 4, 3, 5}.at(index_of(verdict));
}

std::string to_json(const Summary& summary) {
  Json json = {{"format", kResultFormat},
               {"run", summary.run},
               {"name", summary.name},
               {"verdict", name_of(summary.verdict)},
               {"reasons", summary.reasons},
               {"warnings", summary.warnings},
               {"running", summary.running},
               {"stopped", stop_json(summary.stop)},
               {"copies", summary.copies},
               {"version", summary.version},
               {"part_format", summary.part_format},
               {"seed", summary.seed},
               {"offline", summary.offline},
               {"sync", name_of(summary.sync)},
               {"exact", summary.exact},
               {"proof", summary.part_format == 2 ? Json(name_of(summary.proof)) : Json()},
               {"replay_of", summary.replay_of.empty() ? Json() : Json(summary.replay_of)},
               {"start_unix_ns", summary.start_unix_ns},
               {"duration_ns", summary.duration.count()},
               {"time_ns", to_ns(summary.time)},
               {"startup_s", rounded_seconds(summary.startup)},
               {"wall_s", rounded_seconds(summary.wall)}};
  if (summary.part_format > 2) json["blame"] = blame_json(summary.blame);
  if (summary.part_format > 5) {
    json["host_timeout_ns"] = summary.host_timeout.count();
    json["stalls"] = stalls_json(summary.hosts);
    json["notices_read"] = summary.notices_read;
  }
  if (summary.part_format > 8) {
    json["repeatable"] = summary.repeatable;
    json["background"] = background_json(summary.background);
  }
  json["nodes"] = {
      {"satellites", summary.satellites}, {"terminals", summary.terminals}, {"gateways", summary.gateways}};
  add_counts(json, summary);
  if (!summary.users.empty()) {
    json["users"] = users_json(summary.users, summary.stop ? summary.stop->time : summary.time,
                               std::ranges::none_of(summary.hosts, &HostSummary::down));
  }
  if (summary.has_controller)
    json["controller"] = {{"answers", summary.answers}, {"late", summary.answers_late}};
  json["apps"] = Json::array();
  for (const AppExit& app : summary.apps) json["apps"].push_back(app_json(app, summary.part_format));
  if (summary.part_format > 2) json["moves"] = moves_json(summary.moves);
  if (summary.part_format > 5) json["takeovers"] = takeovers_json(summary.takeovers);
  json["hosts"] = Json::array();
  for (const HostSummary& host : summary.hosts) {
    json["hosts"].push_back(host_json(host));
    if (summary.part_format > 2) json["hosts"].back()["waits"] = waits_json(host.waits, summary);
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

int exit_status(const Summary& summary) {
  return exit_status(
      summary.verdict, false,
      std::any_of(summary.apps.begin(), summary.apps.end(), [](const AppExit& app) { return app.failed; }));
}

int exit_status_of_json(std::string_view summary, bool strict) {
  const Json json = Json::parse(summary);
  const Json& apps = json.at("apps");
  return exit_status(
      verdict_named(json.at("verdict").get<std::string>()), strict,
      std::any_of(apps.begin(), apps.end(), [](const Json& app) { return app.at("failed") == true; }));
}

bool awaits_exact_check(std::string_view summary) {
  const Json json = Json::parse(summary);
  const Verdict verdict = verdict_named(json.at("verdict").get<std::string>());
  const bool lacks_one = json.contains("exact_check") && json["exact_check"].is_null();
  return (verdict == Verdict::kUnchecked || (verdict == Verdict::kLate && lacks_one)) &&
         json.at("replay_of").is_null();
}

}  // namespace skein
