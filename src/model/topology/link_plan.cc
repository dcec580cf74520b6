#include "model/topology/link_plan.hh"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/topology/event_epochs.hh"
#include "model/topology/network.hh"

namespace skein {
namespace {

std::string place_of_row(const Network& network, const LinkPlan::Spell& spell) {
  const LinkTable& table = *network.scenario().own_links.tables[spell.table];
  return fmt::format("{}:{}", table.file, table.rows[spell.row].line);
}

[[noreturn]] void refuse_row(const Network& network, const LinkPlan::Spell& spell, std::string_view why) {
  throw InputError(fmt::format("{}: {}", place_of_row(network, spell), why));
}

NodeId satellite_of_row(const Network& network, const LinkPlan::Spell& spell, const std::string& name) {
  const std::optional<NodeId> node = network.find(name);
  if (!node) refuse_row(network, spell, network.explain_unknown(name));
  if (!network.is_satellite(*node))
    refuse_row(network, spell, fmt::format("{} is not a satellite; these links join two", excerpt(name)));
  return *node;
}

// Whether a spell starts the link, and does not only go on from the one before.
bool starts_link(const LinkPlan::Listed& listed, size_t at) {
  return at == 0 || listed.spells[at - 1].end_epoch != listed.spells[at].first_epoch;
}

// Calls visit(spell, end_epoch) for the first spell of each run of them that has no gap.
template <typename Visit>
void each_contact(const LinkPlan::Listed& listed, Visit visit) {
  for (size_t first = 0, end = 1; first < listed.spells.size(); first = end++) {
    while (end < listed.spells.size() && !starts_link(listed, end)) ++end;
    visit(listed.spells[first], listed.spells[end - 1].end_epoch);
  }
}

}  // namespace

const LinkPlan::Spell* LinkPlan::Listed::latest(uint64_t epoch) const {
  const auto next = std::ranges::upper_bound(spells, epoch, {}, &Spell::first_epoch);
  return next == spells.begin() ? nullptr : &*std::prev(next);
}

bool LinkPlan::Listed::is_ready(uint64_t epoch) const {
  const Spell* const spell = latest(epoch);
  return spell != nullptr && spell->ready_epoch <= epoch && epoch < spell->end_epoch;
}

LinkPlan::LinkPlan(const Network& network)
    : setup_epochs_(
          first_epoch_from(RunTime{network.scenario().own_links.setup}, network.scenario().time.epoch)) {
  gather(network);
  if (pairs_.empty()) return;
  for (Listed& listed : pairs_) join_spells(network, listed);
  std::ranges::sort(cuts_);
  cuts_.erase(std::unique(cuts_.begin(), cuts_.end()), cuts_.end());
  for (const LinkPair& pair : network.constellation().link_pairs()) {
    if (const Listed* const listed = find(std::minmax({NodeId{pair.a}, NodeId{pair.b}})))
      pairs_[static_cast<size_t>(listed - pairs_.data())].is_in_grid = true;
  }
  follow_grid(network);
  count_links(network);
}

// A catalogue's satellites choose their partners each hour, and keep the old ones until the slot ends.
void LinkPlan::follow_grid(const Network& network) {
  if (unusual_pairs_.empty()) return;
  const Scenario& scenario = network.scenario();
  const Constellation& constellation = network.constellation();
  const auto time_at = [&](uint64_t epoch) {
    return scenario.time.orbit_time(RunTime{scenario.time.epoch * static_cast<int64_t>(epoch)});
  };
  const auto pairing_at = [&](uint64_t epoch) { return constellation.last_pairing(time_at(epoch)); };
  const uint64_t last = first_epoch_from(RunTime{scenario.duration + scenario.grace}, scenario.time.epoch);
  for (uint64_t first = 0, end = 0; first < last; first = end) {
    end = last;
    for (uint64_t alike = first; alike + 1 < end;) {
      const uint64_t middle = (alike + end) / 2;
      (pairing_at(middle) == pairing_at(first) ? alike : end) = middle;
    }
    for (const LinkPair& pair : constellation.link_pairs_at(time_at(first))) {
      const Listed* const listed = find(std::minmax({NodeId{pair.a}, NodeId{pair.b}}));
      if (listed == nullptr) continue;
      for (Spell& spell : pairs_[static_cast<size_t>(listed - pairs_.data())].spells) {
        if (time_at(std::min(spell.end_epoch, last)) < time_at(end) + scenario.handover.slot)
          spell.grid_epoch = std::min(spell.grid_epoch, first);
      }
    }
  }
}

void LinkPlan::gather(const Network& network) {
  const Scenario& scenario = network.scenario();
  const Nanos epoch = scenario.time.epoch;
  std::map<SatellitePair, std::vector<Spell>> spells_of;
  for (uint32_t number = 0; number < scenario.own_links.tables.size(); ++number) {
    const LinkTable& table = *scenario.own_links.tables[number];
    std::vector<NodeId> nodes(table.names.size(), kNoNode);
    for (uint32_t at = 0; at < table.rows.size(); ++at) {
      const LinkTable::Row& row = table.rows[at];
      const Spell spell{.first_epoch = first_epoch_from(row.at, epoch),
                        .end_epoch = row.until == kNever ? UINT64_MAX : first_epoch_from(row.until, epoch),
                        .rate_bps = row.rate_bps,
                        .loss = row.loss,
                        .table = number,
                        .row = at};
      if (spell.end_epoch == spell.first_epoch)
        refuse_row(network, spell,
                   "no epoch starts between this row's times; shorten time.epoch, or remove it");
      for (const uint32_t name : {row.a, row.b}) {
        if (nodes[name] == kNoNode) nodes[name] = satellite_of_row(network, spell, table.names[name]);
      }
      spells_of[std::minmax(nodes[row.a], nodes[row.b])].push_back(spell);
    }
  }
  for (auto& [ends, spells] : spells_of) pairs_.push_back({.ends = ends, .spells = std::move(spells)});
}

void LinkPlan::join_spells(const Network& network, Listed& listed) {
  std::vector<Spell>& spells = listed.spells;
  std::ranges::stable_sort(spells, {}, &Spell::first_epoch);
  for (size_t at = 0; at < spells.size(); ++at) {
    Spell& spell = spells[at];
    if (at > 0 && spells[at - 1].end_epoch > spell.first_epoch) {
      refuse_row(network, spell,
                 fmt::format("{} and {} are linked then already, by {}; one row gives both directions",
                             network.name(listed.ends.first), network.name(listed.ends.second),
                             place_of_row(network, spells[at - 1])));
    }
    spell.ready_epoch = !starts_link(listed, at) ? spells[at - 1].ready_epoch
                        : spell.first_epoch == 0 ? 0
                                                 : spell.first_epoch + setup_epochs_;
  }
  each_contact(listed, [&](const Spell& first, uint64_t end_epoch) {
    if (first.ready_epoch < end_epoch) cuts_.insert(cuts_.end(), {first.ready_epoch, end_epoch});
  });
  if (std::ranges::any_of(spells, [](const Spell& spell) { return spell.rate_bps > 0 || spell.loss > 0; }))
    unusual_pairs_.push_back(listed.ends);
}

void LinkPlan::count_links(const Network& network) {
  struct Step {
    uint64_t epoch = 0;
    int more = 0;
    SatellitePair ends;
    const Spell* spell = nullptr;
  };
  std::vector<Step> steps;
  for (const Listed& listed : pairs_) {
    each_contact(listed, [&](const Spell& first, uint64_t end_epoch) {
      steps.push_back({first.first_epoch, 1, listed.ends, &first});
      steps.push_back({end_epoch, -1, listed.ends, &first});
    });
  }
  std::ranges::stable_sort(steps, {}, [](const Step& step) { return std::pair{step.epoch, step.more}; });
  std::vector<int64_t> links_of(network.satellites());
  int64_t all = 0;
  for (const Step& step : steps) {
    most_at_once_ = std::max(most_at_once_, static_cast<uint32_t>(all += step.more));
    for (const NodeId end : {step.ends.first, step.ends.second}) {
      if ((links_of[index_of(end)] += step.more) <= kMostLinksOfSatellite) continue;
      refuse_row(network, *step.spell,
                 fmt::format("this gives {} over {} links at once; give them times, or use fewer",
                             network.name(end), kMostLinksOfSatellite));
    }
  }
}

const LinkPlan::Listed* LinkPlan::find(SatellitePair ends) const {
  const auto found = std::ranges::lower_bound(pairs_, ends, {}, &Listed::ends);
  return found != pairs_.end() && found->ends == ends ? &*found : nullptr;
}

// A link that has ended sends what it still holds at the rate and loss that it had. One that the grid or a
// controller gives after its row has the usual rate.
LinkPlan::Settings LinkPlan::settings(SatellitePair ends, uint64_t epoch,
                                      const StandingOrders& orders) const {
  const Listed* const listed = unusual_pairs_.empty() ? nullptr : find(ends);
  if (listed == nullptr) return {};
  const Spell* const spell = listed->latest(epoch);
  const Spell* const next = spell == nullptr ? listed->spells.data() : spell + 1;
  const uint64_t next_epoch = spell == &listed->spells.back() ? UINT64_MAX : next->first_epoch;
  if (spell != nullptr && epoch < spell->end_epoch) return {spell->rate_bps, spell->loss, spell->end_epoch};
  const StandingOrders::Link* const order = orders.find(ends);
  if (spell == nullptr || epoch >= spell->grid_epoch ||
      (order != nullptr && (order->is_ready(epoch) || order->last_ended > spell->end_epoch)))
    return {.end_epoch = next_epoch};
  return {spell->rate_bps, spell->loss,
          std::min({next_epoch, spell->grid_epoch,
                    order != nullptr && order->is_on ? order->ready_epoch : UINT64_MAX})};
}

std::vector<std::string> doubtful_links(const Network& network) {
  const Calendar& calendar = network.calendar();
  const uint64_t last = network.epoch_at(RunTime{network.scenario().duration} - Nanos{1});
  std::vector<const LinkPlan::Spell*> brief, hidden;
  for (const LinkPlan::Listed& listed : network.link_plan().pairs()) {
    const auto has_sight = [&](uint64_t epoch) {
      return clears_ground(network.scenario().earth, network.position(epoch, listed.ends.first),
                           network.position(epoch, listed.ends.second), kLinkClearanceM);
    };
    each_contact(listed, [&](const LinkPlan::Spell& first, uint64_t end_epoch) {
      if (first.first_epoch > last) return;
      if (first.ready_epoch >= end_epoch) {
        if (!listed.is_in_grid) brief.push_back(&first);
      } else if (!has_sight(calendar.stretch_start(first.ready_epoch)) ||
                 !has_sight(calendar.stretch_end(first.ready_epoch))) {
        hidden.push_back(&first);
      }
    });
  }
  std::vector<std::string> warnings;
  const auto warn = [&](const std::vector<const LinkPlan::Spell*>& rows, std::string_view problem) {
    if (rows.empty()) return;
    const LinkPlan::Spell* const first = std::ranges::min(rows, {}, [](const LinkPlan::Spell* one) {
      return std::pair{one->table, one->row};
    });
    warnings.push_back(fmt::format("{}: {}", place_of_row(network, *first), problem));
    if (rows.size() > 1) warnings.back() += fmt::format("; the same goes for {} more", rows.size() - 1);
  };
  warn(brief, "this link ends before isl.setup has passed, so it never comes up");
  warn(hidden, "this link has no line of sight in its first slot, and is down until it has");
  return warnings;
}

}  // namespace skein
