#include "cluster/archive/run_view.hh"

#include <algorithm>
#include <set>

#include "cluster/archive/revisions.hh"

namespace skein {
namespace {

std::vector<std::string_view> names_in(const RunView& view) {
  std::vector<std::string_view> names(view.lost.begin(), view.lost.end());
  for (const Holding& holding : view.holdings) names.push_back(holding.info.key.name);
  return names;
}

}  // namespace

bool RunView::has_lost_revision() const { return std::ranges::any_of(lost, is_revision_name); }

bool RunView::has_revision() const { return std::ranges::any_of(names_in(*this), is_revision_name); }

std::optional<RunStart> RunView::start() const {
  for (const std::string_view name : names_in(*this)) {
    if (const std::optional<RunStart> start = start_named(name)) return start;
  }
  return std::nullopt;
}

bool RunView::has_records() const { return std::ranges::any_of(names_in(*this), is_records_name); }

HostSet RunView::cut_hosts() const {
  const std::vector<std::string_view> names = names_in(*this);
  HostSet cut = 0;
  for (const HostId host : hosts_in(first_hosts(start().value_or(RunStart{}).hosts))) {
    if (std::ranges::count(names, cut_name(host)) > 0) cut |= only(host);
  }
  return cut;
}

HostSet RunView::unfinished_hosts() const {
  HostSet unfinished = 0;
  for (const HostId host : hosts_in(first_hosts(start().value_or(RunStart{}).hosts))) {
    const Holding* const cut = find({cut_name(host)});
    const Holding* const last = cut != nullptr ? cut : find({part_name(host)});
    if (last == nullptr || last->info.torn) unfinished |= only(host);
  }
  return unfinished;
}

std::vector<ObjectInfo> RunView::objects() const {
  std::vector<ObjectInfo> objects;
  objects.reserve(holdings.size());
  for (const Holding& holding : holdings) objects.push_back(holding.info);
  return objects;
}

const Holding* RunView::find(const PartPrefix& prefix) const {
  for (const Holding& holding : holdings) {
    if (holding.info.key.name != prefix.name) continue;
    if (has_length_of(prefix, holding.info.bytes)) return &holding;
    for (const Holding& rival : holding.rivals) {
      if (has_length_of(prefix, rival.info.bytes)) return &rival;
    }
  }
  return nullptr;
}

std::map<std::string, RunView> views_of(const Catalog& catalog, const std::vector<std::string>& running) {
  std::map<std::string, RunView> views;
  for (const Holding& holding : catalog.objects) {
    RunView& view = views[holding.info.key.run];
    view.removed = holding.info.key.name == kTombstone;
    if (!view.removed) view.holdings.push_back(holding);
  }
  for (const ObjectKey& key : catalog.damaged) {
    if (key.name == kTombstone) continue;
    RunView& view = views[key.run];
    if (std::ranges::none_of(view.holdings, [&](const Holding& holding) { return holding.info.key == key; }))
      view.lost.push_back(key.name);
  }
  for (const std::string& run : catalog.running) views[run].running = true;
  for (const std::string& run : running) views[run].running = true;
  // Several notes may each describe one host's disk in their own way.
  std::set<std::string> hosts_with_lost_disks;
  for (const std::string& entry : catalog.lost_disks) hosts_with_lost_disks.insert(name_in(entry));
  for (auto& [run, view] : views) {
    view.run = run;
    view.unreachable = catalog.unreachable;
    view.attendees = catalog.attendees;
    view.witnesses = catalog.witnesses;
    view.has_outside_witness = catalog.has_outside_witness;
    view.lost_disks = hosts_with_lost_disks.size();
    const Holding* const mark = view.find({kNeverStarted});
    view.never_started = mark != nullptr && !mark->info.torn && !view.has_records() && !view.has_revision();
    if (!view.never_started) continue;
    view.holdings.clear();
    view.lost.clear();
  }
  return views;
}

RunView view_of(const Catalog& catalog, const std::string& run) {
  auto found = views_of(catalog).extract(run);
  return found ? std::move(found.mapped()) : RunView{.run = run, .unreachable = catalog.unreachable};
}

std::vector<PartPrefix> sources_of(const Revision& revision) {
  std::vector<PartPrefix> sources{{kScenarioObject}};
  sources.insert(sources.end(), revision.parts.begin(), revision.parts.end());
  return sources;
}

}  // namespace skein
