#include "model/scenario/link_reader.hh"

#include <fmt/format.h>

#include "base/text.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/read_obstructions.hh"
#include "model/scenario/stack_settings.hh"
#include "model/scenario/suggest.hh"
#include "model/scenario/trace_file.hh"
#include "model/scenario/undone_settings.hh"

namespace skein {
namespace {

constexpr size_t kMostLinks = 4;  // Linux's MPTCP takes eight addresses.
constexpr size_t kLongestInterfaceName = 15;

Words joined(Words some, const Words& more) {
  some.insert(some.end(), more.begin(), more.end());
  return some;
}

Words keys_only_of_ground() { return {"rate", "delay", "jitter", "gateway", "pop"}; }
Words keys_of_any_link() {
  return with_management_keys({"name",        "ground",     "mtu",           "trace",          "trace_offset",
                               "trace_holes", "trace_step", "trace_times",   "trace_end",      "notice_gaps",
                               "up_rate",     "down_rate",  "queue",         "up_queue",       "down_queue",
                               "burst",       "up_jitter",  "down_jitter",   "loss",           "up_loss",
                               "down_loss",   "loss_burst", "up_loss_burst", "down_loss_burst"});
}
Words keys_only_of_dish() {
  Words keys = with_terminal_keys({"handover", "shells", "avoid"});
  for (const std::string_view common : keys_of_any_link()) std::erase(keys, common);
  return keys;
}

std::string read_interface_name(Section& link) {
  std::string name = read_name(link, "name", NameUse::kHost);
  if (name.size() > kLongestInterfaceName || name.find('.') != std::string::npos)
    link.refuse("name", "this names an interface; write up to 15 letters and digits, with - or _ between");
  if (std::ranges::count(Words{"lo", "lan", "all", "default"}, name) > 0)
    link.refuse("name", fmt::format("an interface cannot be called {}; choose another name", name));
  return name;
}

// It inherits nothing from the terminal.
TerminalSettings read_both_ways(Section& link) {
  TerminalSettings settings;
  settings.up = settings.down = {
      link.quantity("rate", kLinkRates, "100 Mbit/s"),
      {QueueLimit::Unit::kNanoseconds, Nanos{std::chrono::milliseconds{50}}.count(), kFullPacketBytes}};
  if (link.has("jitter"))
    settings.up_noise.jitter = settings.down_noise.jitter = link.time("jitter", kDelays);
  return settings;
}

// Its far end stands still.
void place_far_end(const Reading& reading, Section& link, Endpoint& endpoint) {
  endpoint.track.clear();
  if (link.has("pop")) {
    link.forbid({"gateway"}, "the link ends at one place; keep gateway or pop");
    endpoint.place = reading.scenario.pops[reading.pops.require(link.text("pop"), link, "pop")].place;
  } else if (link.has("gateway")) {
    endpoint.place =
        reading.scenario.gateways[reading.gateways.require(link.text("gateway"), link, "gateway")].place;
  }
}

}  // namespace

LinkReader::LinkReader(Reading& reading, Section& section, Names& host_names, Endpoint& endpoint)
    : reading_(reading), section_(section), host_names_(host_names), common_(endpoint) {
  section.forbid({"trace", "notice_gaps"}, "this is for one link; move it into its entry of links");
  common_.settings = read_endpoint_settings(section, reading.terminal, phase_key(reading.scenario, common_));
  read_obstructions(reading, section, common_.settings);
  links_ = section.tables(
      "links", joined(joined(keys_of_any_link(), keys_only_of_dish()), keys_only_of_ground()), kMostLinks);
  if (links_.empty())
    section.refuse("links", R"(this is empty; add one, like { name = "dish" }, or remove it)");
  start_ = find_shared_start(reading, section, links_, common_);
  endpoint = read_link(*links_.front());
  reading.endpoints.add_alias(endpoint.name, links_.front()->origin("name"), positions_.front());
}

Endpoint LinkReader::read_link(Section& link) {
  Endpoint endpoint = common_;
  positions_.push_back(static_cast<uint32_t>(reading_.scenario.endpoints.size()));
  endpoint.link = {.name = read_interface_name(link), .is_ground = link.flag("ground", false)};
  if (positions_.size() > 1) endpoint.link.first = positions_.front();
  endpoint.name += '.' + endpoint.link.name;
  names_.add(endpoint.link.name, link.origin("name"));
  host_names_.add(lower_case(endpoint.name), link.origin("name"));
  reading_.gateways.check_unused(endpoint.name, link.origin("name"));
  if (!endpoint.link.is_ground) {
    link.forbid(keys_only_of_ground(),
                "only a ground link has this; add ground = true, or use up_rate, down_rate, access_delay and "
                "access_jitter");
    read_dish_shells(link, endpoint.dish);
    read_place_and_link(reading_, section_, link, common_.settings, start_, endpoint);
    return endpoint;
  }
  link.forbid(keys_only_of_dish(), "only a dish has this; a ground link has rate, delay and jitter");
  read_place_and_link(reading_, section_, link, read_both_ways(link), start_, endpoint);
  constexpr std::chrono::milliseconds kUsualDelay{2};
  if (endpoint.up_trace.delay_ns.empty()) {
    endpoint.ground_delay = link.time("delay", kDelays, fmt::format("{} ms", kUsualDelay.count()));
    return endpoint;
  }
  const Nanos of_link = reading_.scenario.waivers.follows(Rule::kWholeGroundDelay) ? kMinLinkDelay : Nanos{0};
  for (LinkTrace* const trace : {&endpoint.up_trace, &endpoint.down_trace}) {
    if (trace->own_delay) trace->own_delay->fixed = kUsualDelay - of_link;
  }
  constexpr std::string_view kTraced = "the trace gives the delay; remove this";
  link.forbid({"jitter"}, kTraced);
  if (link.has("delay") && link.time("delay", kDelays) > Nanos{0})
    reading_.reject(Flaw::kIdleSetting, link, "delay", kTraced);
  return endpoint;
}

void LinkReader::add_later_links() {
  std::vector<Endpoint>& endpoints = reading_.scenario.endpoints;
  common_.stack = endpoints[positions_.front()].stack;
  for (size_t rank = 1; rank < links_.size(); ++rank) {
    const Endpoint& added = endpoints.emplace_back(read_link(*links_[rank]));
    reading_.endpoints.add(added.name, links_[rank]->origin("name"));
  }
  if (section_.has("track")) require_one_track();
  for (const std::string_view key : with_terminal_keys({"handover", "shells"}))
    if (section_.has(key)) require_heir(key);
  require_heirs_of_handover();
  for (size_t rank = 0; rank < links_.size(); ++rank) {
    Section& link = *links_[rank];
    Endpoint& endpoint = endpoints[positions_[rank]];
    if (link.has("mtu")) endpoint.stack.mtu = read_mtu(link);
    if (link.has("avoid")) read_avoided(rank);
    if (endpoint.link.is_ground) place_far_end(reading_, link, endpoint);
  }
}

// Dishes may replace a default in the file, but nothing there may undo what --set gave.
void LinkReader::require_heir(std::string_view key) const {
  std::string_view problem = "this is for the endpoint's dishes, and it has none; give it to a link";
  Flaw flaw = Flaw::kIdleSetting;
  bool is_replaced = false;
  for (size_t rank = 0; rank < links_.size(); ++rank) {
    const Endpoint& endpoint = reading_.scenario.endpoints[positions_[rank]];
    if (endpoint.link.is_ground) continue;
    if (!endpoint.up_trace.delay_ns.empty() && std::ranges::count(keys_of_access_delay(), key) > 0) {
      problem = "the dish's trace gives the delay; remove this";
    } else if (trace_hides(endpoint, key) && !links_[rank]->is_typed("trace")) {
      is_replaced = true;
      flaw = Flaw::kUndoneSetting;
      problem = "the dish's trace gives this throughout; use an event to replace or scale it";
    } else if (key != "handover" && links_[rank]->hides(key)) {
      is_replaced = true;
      problem = "every dish has its own; set it on a link";
    } else {
      return;
    }
  }
  if (!is_replaced || note_undone(reading_, section_, key, problem))
    reading_.reject(flaw, section_, key, problem);
}

void LinkReader::require_heirs_of_handover() const {
  const toml::table* const common = section_.free_table("handover");
  if (common == nullptr) return;
  for (const auto& [key, value] : *common) {
    bool has_heir = false;
    for (size_t rank = 0; rank < links_.size(); ++rank) {
      const toml::table* const own = links_[rank]->free_table("handover");
      has_heir |= !reading_.scenario.endpoints[positions_[rank]].link.is_ground &&
                  (own == nullptr || !settles(*own, key.str()));
    }
    if (has_heir) continue;
    const std::string problem =
        section_.about("handover", fmt::format("every dish has its own {}; set it on a link", key.str()));
    if (note_undone(reading_, value, problem)) reading_.reject(Flaw::kIdleSetting, problem);
  }
}

// Files that have no date in common may each have moved their link to another part of the track.
void LinkReader::require_one_track() const {
  const std::vector<Endpoint>& endpoints = reading_.scenario.endpoints;
  const Endpoint& first = endpoints[positions_.front()];
  for (const uint32_t position : positions_) {
    if (endpoints[position].track.front().time == first.track.front().time) continue;
    section_.refuse(
        "track",
        fmt::format(
            "by their traces' dates, {} and {} start at different places on this; give the track and all "
            "traces the same offset if they were recorded together, or else give only the traces one",
            first.name, endpoints[position].name));
  }
}

void LinkReader::read_avoided(size_t rank) {
  Section& link = *links_[rank];
  std::vector<Endpoint>& endpoints = reading_.scenario.endpoints;
  for (const std::string& name : link.texts("avoid")) {
    const uint32_t own = positions_[rank], other = positions_[names_.require(name, link, "avoid")];
    if (other == own || endpoints[other].link.is_ground)
      link.refuse("avoid", "name another dish of this endpoint");
    endpoints[own].dish.avoids.push_back(other);
    endpoints[other].dish.avoids.push_back(own);
  }
}

void read_dish_shells(Section& section, DishRules& rules) {
  if (!section.has("shells")) return;
  rules.shells = section.texts("shells");
  rules.where = section.origin("shells");
}

}  // namespace skein
