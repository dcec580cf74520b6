#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "results/replay/comparison.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

double milliseconds(Nanos span) { return 1e3 * to_seconds(span); }

Json json_of(const Agreement& agreement) {
  return {{"packets", agreement.packets},
          {"identical", agreement.identical},
          {"other_fate", agreement.other_fate},
          {"lost_in_run", agreement.lost_in_run},
          {"lost_in_replay", agreement.lost_in_replay},
          {"delivered", agreement.delivered},
          {"off", agreement.off},
          {"max_off_ns", agreement.most_off.count()},
          {"late", agreement.late},
          {"max_late_ns", agreement.most_late.count()}};
}

Json json_of(const RunHeader& header, const Ending& packet) {
  return {{"fate", name_of(packet.fate)},
          {"detail", name_of(packet.detail)},
          {"node", node_name(header, packet.node)},
          {"due_ns", packet.due == kNever ? Json() : Json(to_ns(packet.due))}};
}

std::string text_of(const Agreement& agreement) {
  return fmt::format(
      "{} of {} identical; {} lost in the run and {} in the replay\n"
      "  of {} delivered in both, {} were due and {} arrived over 1 ms from the exact time (at most {:.3f} "
      "and {:.3f} ms)\n",
      agreement.identical, agreement.packets, agreement.lost_in_run, agreement.lost_in_replay,
      agreement.delivered, agreement.off, agreement.late, milliseconds(agreement.most_off),
      milliseconds(agreement.most_late));
}

std::string text_of(const RunHeader& header, const Ending& packet) {
  if (packet.due == kNever) return "unconfirmed";
  return fmt::format("{} at {} after {:.6f} ms", name_of(packet.fate), node_name(header, packet.node),
                     milliseconds(packet.due - packet.entry.sent));
}

}  // namespace

std::string Comparison::conclusion() const {
  if (!differences_.empty()) return "the run's answer is not the model's";
  if (!has_judged()) return "no packet ended early enough to be judged, so the replay shows nothing";
  if (judged_.all.packets == 0) {
    return fmt::format("the run had no real packets, and its synthetic digest is {}the model's",
                       is_identical() ? "" : "not ");
  }
  return fmt::format("{}the run's answer is {}",
                     is_digest_comparable()
                         ? ""
                         : fmt::format("up to {:.3f} s, ", to_seconds(run_.disturbed.time_since_epoch())),
                     is_identical() ? "the model's, packet for packet" : "within the limits of the model's");
}

std::string Comparison::text() const {
  std::string text =
      fmt::format("replay of run {} ({}, sync {})\n", run_.run, name_of(run_.verdict), run_.sync);
  if (run_.version != replay_.version)
    text += fmt::format("it was made by skein {}, whose model may differ from that of {}\n", run_.version,
                        replay_.version);
  if (is_digest_comparable()) {
    text += "real packets: " + text_of(judged_.all);
    text += run_.digest == replay_.digest
                ? fmt::format("synthetic digest: identical, {}\n", run_.digest)
                : fmt::format("synthetic digest: {}, and {} in the replay\n", run_.digest, replay_.digest);
  } else {
    text += fmt::format(
        "real packets up to {:.3f} s, when {}: {}later ones, not judged: {}synthetic digest: not compared\n",
        to_seconds(run_.disturbed.time_since_epoch()),
        run_.disturbed == run_.stop ? "the run was cut short" : "every host was still up",
        text_of(judged_.all), text_of(after_));
  }
  for (const auto& [recorded, replayed] : examples_) {
    text += fmt::format("packet {}: {}; in the replay, {}\n", index_of(recorded.entry.id),
                        text_of(header_, recorded), text_of(header_, replayed));
  }
  text += fmt::format("{}: {}\n", outcome(), conclusion());
  for (const auto* reasons : {&differences_, &lateness_, &run_.reasons})
    for (const std::string& reason : *reasons) text += fmt::format("  {}\n", reason);
  return text;
}

std::string Comparison::json() const {
  Json json = {{"run", run_.run},
               {"verdict", name_of(run_.verdict)},
               {"sync", run_.sync},
               {"exact", run_.exact},
               {"outcome", outcome()},
               {"identical", has_judged() ? Json(is_identical()) : Json()},
               {"agrees", has_judged() ? Json(differences_.empty()) : Json()},
               {"reasons", Json::array()},
               {"judged_until_ns", is_digest_comparable() ? Json() : Json(to_ns(run_.disturbed))},
               {"real", json_of(judged_.all)},
               {"not_judged", json_of(after_)},
               {"synthetic",
                {{"digest", run_.digest},
                 {"replay_digest", replay_.digest},
                 {"identical", is_digest_comparable() ? Json(run_.digest == replay_.digest) : Json()}}},
               {"pairs", Json::array()},
               {"examples", Json::array()}};
  for (const auto* reasons : {&differences_, &lateness_, &run_.reasons})
    for (const std::string& reason : *reasons) json["reasons"].push_back(reason);
  for (const auto& [ends, pair] : judged_.pairs) {
    json["pairs"].push_back(
        {{"from", node_name(header_, ends.first)}, {"to", node_name(header_, ends.second)}});
    json["pairs"].back().update(json_of(pair));
  }
  for (const auto& [recorded, replayed] : examples_) {
    json["examples"].push_back({{"id", index_of(recorded.entry.id)},
                                {"run", json_of(header_, recorded)},
                                {"replay", json_of(header_, replayed)}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace skein
