#include "results/replay/exact_comparison.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "results/replay/comparison.hh"
#include "results/verdict/agreement.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

nlohmann::ordered_json json_of(std::optional<Nanos> span) {
  return span ? nlohmann::ordered_json(span->count()) : nullptr;
}

nlohmann::ordered_json json_of(const PairFigures& pair) {
  return {{"lost", pair.lost},
          {"mean_delay_ns", json_of(pair.mean(pair.delay))},
          {"mean_wait_ns", json_of(pair.mean(pair.wait))}};
}

nlohmann::ordered_json json_of(const SyntheticFigures& figures) {
  return {
      {"offered", figures.offered}, {"lost", figures.lost}, {"mean_delay_ns", json_of(figures.mean_delay)}};
}

std::string note_on(const PairCheck& pair) {
  if (pair.agrees()) return "";
  return pair.agrees_on_the_whole() ? fmt::format("  differs in second {}", pair.worst_second().number)
                                    : "  differs";
}

std::string in_ms(std::optional<Nanos> span) {
  return span ? fmt::format("{:.3f}", 1e3 * to_seconds(*span)) : "-";
}

}  // namespace

ExactComparison::ExactComparison(const Recording& recording, const std::filesystem::path& exact_folder,
                                 bool strict)
    : header_(recording.header),
      run_(recording.facts),
      exact_synthetic_(RunFacts{exact_folder}.synthetic),
      strict_(strict) {
  recording.read_beside(exact_folder, [&](const Ending& recorded, const Ending& exact) {
    const Entry& entry = recorded.entry;
    if (!is_checked(header_, recorded, exact, run_.disturbed)) return;
    PairDifference one;
    one.add(recorded, exact, run_.disturbed);
    pairs_[{entry.from, entry.to}].add(second_of(entry.sent), one);
  });
  add_sum_that_differs(pairs_);
}

size_t ExactComparison::differing() const {
  return static_cast<size_t>(
      std::ranges::count_if(pairs_, [](const auto& each) { return !each.second.agrees(); }));
}

// Totals cannot be cut at the time of a disturbance, and those of a partial sample give no shares.
bool ExactComparison::has_synthetic() const {
  return run_.disturbed == kNever && !run_.synthetic.is_mixed && run_.synthetic.offered > 0 &&
         exact_synthetic_.offered > 0;
}

bool ExactComparison::synthetic_agrees() const {
  const SyntheticFigures &run = run_.synthetic, &exact = exact_synthetic_;
  if (run.mean_delay && exact.mean_delay &&
      std::chrono::abs(*run.mean_delay - *exact.mean_delay) > kMostDelayOff)
    return false;
  const auto expected = static_cast<uint64_t>(exact.loss() * static_cast<double>(run.offered));
  return std::abs(run.loss() - exact.loss()) <= kMostLossOff ||
         is_loss_within_sampling_error(run.offered, run.lost, expected);
}

// With no pair, the synthetic figures are judged, unless the result has taken the exact model's.
std::optional<bool> ExactComparison::agrees() const {
  if (!pairs_.empty()) return differing() == 0;
  if (run_.is_checked) return true;
  return has_synthetic() ? std::optional{synthetic_agrees()} : std::nullopt;
}

// This comparison is what such a run lacked.
Verdict ExactComparison::verdict() const {
  return run_.verdict == Verdict::kUnchecked ? Verdict::kValid : run_.verdict;
}

ExactComparison::Errors ExactComparison::errors() const {
  Errors found;
  int64_t with_delays = 0;
  for (const auto& [ends, pair] : pairs_) {
    found.mean_loss += std::abs(pair.whole().loss_off()) / static_cast<double>(pairs_.size());
    found.worst_loss = std::max(found.worst_loss, std::abs(pair.whole().loss_off()));
    const std::optional<Nanos> off = pair.whole().delay_off();
    if (!off) continue;
    ++with_delays;
    found.mean_delay += std::chrono::abs(*off);
    found.worst_delay = std::max(found.worst_delay, std::chrono::abs(*off));
  }
  found.mean_delay /= std::max<int64_t>(1, with_delays);
  return found;
}

int ExactComparison::exit_status() const {
  return replay_status(verdict(), {.has_judged = agrees().has_value(), .differs = agrees() == false},
                       strict_);
}

std::string_view ExactComparison::outcome() const { return replay_outcome(verdict(), exit_status()); }

std::string ExactComparison::text() const {
  std::string text =
      fmt::format("run {} ({}) beside the whole, exact model\n", run_.run, name_of(run_.verdict));
  if (run_.disturbed != kNever)
    text += fmt::format("only up to {:.3f} s, when it was cut short or disturbed\n",
                        to_seconds(run_.disturbed.time_since_epoch()));
  if (has_synthetic()) {
    text += fmt::format(
        "synthetic packets: {:.2f}% lost, and {:.2f}% in the exact model; mean delay {} and {} ms\n",
        100 * run_.synthetic.loss(), 100 * exact_synthetic_.loss(), in_ms(run_.synthetic.mean_delay),
        in_ms(exact_synthetic_.mean_delay));
  }
  if (pairs_.empty()) {
    return text +
           fmt::format("{}: no pair of endpoints has a packet to compare{}\n", outcome(),
                       has_synthetic() && !run_.is_checked ? ", so the synthetic ones were judged" : "");
  }

  const auto name_of_pair = [&](const NodePair& ends) {
    return fmt::format("{} > {}", name_of_checked_end(header_, ends.first),
                       name_of_checked_end(header_, ends.second));
  };
  size_t width = 0;
  for (const auto& [ends, pair] : pairs_) width = std::max(width, name_of_pair(ends).size());
  text += fmt::format("{:{}} {:>9} {:>19} {:>19} {:>15}\n", "", width, "", "mean delay, ms", "mean wait, ms",
                      "loss, %");
  const auto add_row = [&](const auto&... cells) {
    text += fmt::format(fmt::runtime("{1:{0}} {2:>9} {3:>9} {4:>9} {5:>9} {6:>9} {7:>7} {8:>7}{9}\n"), width,
                        cells...);
  };
  add_row("pair", "packets", "run", "exact", "run", "exact", "run", "exact", "");
  for (const auto& [ends, pair] : pairs_) {
    const PairFigures &run = pair.whole().run, &exact = pair.whole().exact;
    add_row(name_of_pair(ends), run.lost + run.arrived, in_ms(run.mean(run.delay)),
            in_ms(exact.mean(exact.delay)), in_ms(run.mean(run.wait)), in_ms(exact.mean(exact.wait)),
            fmt::format("{:.2f}", 100 * run.loss()), fmt::format("{:.2f}", 100 * exact.loss()),
            note_on(pair));
  }
  const Errors off = errors();
  text +=
      fmt::format("the mean pair is {} ms and {:.2f} points off, and the worst {} ms and {:.2f}\n",
                  in_ms(off.mean_delay), 100 * off.mean_loss, in_ms(off.worst_delay), 100 * off.worst_loss);
  text += fmt::format("{}: {} of {} pairs are within {} ms of mean delay and {:g} point of loss\n", outcome(),
                      pairs_.size() - differing(), pairs_.size(), 1e3 * to_seconds(kMostDelayOff),
                      100 * kMostLossOff);
  for (const std::string& reason : run_.reasons) text += fmt::format("  {}\n", reason);
  return text;
}

std::string ExactComparison::json() const {
  using Json = nlohmann::ordered_json;
  const Errors off = errors();
  const auto if_judged = [&](const Json& value) { return pairs_.empty() ? Json() : value; };
  Json json = {{"run", run_.run},
               {"verdict", name_of(run_.verdict)},
               {"outcome", outcome()},
               {"agrees", agrees() ? Json(*agrees()) : Json()},
               {"reasons", run_.reasons},
               {"judged_until_ns", run_.disturbed == kNever ? Json() : Json(to_ns(run_.disturbed))},
               {"mean_off", if_judged({{"delay_ns", off.mean_delay.count()}, {"loss", off.mean_loss}})},
               {"worst_off", if_judged({{"delay_ns", off.worst_delay.count()}, {"loss", off.worst_loss}})},
               {"synthetic", nullptr},
               {"pairs", Json::array()}};
  if (has_synthetic()) {
    json["synthetic"] = {{"run", json_of(run_.synthetic)},
                         {"exact", json_of(exact_synthetic_)},
                         {"agrees", synthetic_agrees()}};
  }
  for (const auto& [ends, pair] : pairs_) {
    json["pairs"].push_back({{"from", name_of_checked_end(header_, ends.first)},
                             {"to", name_of_checked_end(header_, ends.second)},
                             {"packets", pair.whole().run.packets()},
                             {"run", json_of(pair.whole().run)},
                             {"exact", json_of(pair.whole().exact)},
                             {"agrees", pair.agrees()}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace skein
