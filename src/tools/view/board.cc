#include "tools/view/board.hh"

#include <fmt/format.h>

#include "results/report/page.hh"
#include "tools/view/metrics.hh"

namespace skein {

const Assets& view_assets();

namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;
using Steady = std::chrono::steady_clock;

constexpr const char* kStatePath = "/state.json";
// Hosts have reported what is this much older than the summary.
constexpr Nanos kReportsLag = 500ms;
// A page asks several times within this.
constexpr Nanos kPageReturns = 1s;

Nanos lifetime(const std::string& path) {
  if (path == kStatePath || path == "/metrics") return 100ms;
  return path == "/" || path == "/scene.json" ? 5s : 400ms;
}

Document json_document(const Json& json) {
  return {"application/json", json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

RunTime time_of(const Json& summary) { return RunTime{Nanos{summary.at("time_ns").get<int64_t>()}}; }

RunTime end_of(const Json& summary) {
  const RunTime planned = run_time(summary.at("duration_ns").get<int64_t>());
  const Json& stop = summary.at("stopped");
  return stop.is_null() ? planned : std::min(planned, time_of(stop));
}

}  // namespace

void Board::begin() {
  const std::lock_guard lock(mutex_);
  stage_ = Stage::kWaiting;
  summary_ = nullptr;
  awaited_.clear();
  history_.reset();
  sky_.reset();
  made_.clear();
}

void Board::post(Stage stage, const std::string& summary) {
  Json parsed = summary.empty() ? Json() : Json::parse(summary);
  const std::lock_guard lock(mutex_);
  if (!parsed.is_null()) summary_ = std::move(parsed);
  if (summary_.is_null()) return;
  heard_ = Steady::now();
  if (std::exchange(stage_, stage) != stage && stage == Stage::kEnded) ended_ = heard_;
  if (stage >= Stage::kEnded) made_.clear();
  const RunTime now = time_of(summary_);
  if (!history_) return;
  const std::vector<std::string>& names = history_->header().hosts;
  for (const Json& host : summary_.at("hosts")) {
    const auto name = std::ranges::find(names, host.at("name").get<std::string>());
    if (const Json& down = host.at("down_at_ns"); name != names.end() && !down.is_null())
      history_->note_down(static_cast<HostId>(name - names.begin()), run_time(down.get<int64_t>()));
  }
  history_->end_at(end_of(summary_));
  history_->move_to(now, stage == Stage::kRunning ? now - kReportsLag : now);
}

void Board::await(std::vector<std::string> hosts) {
  const std::lock_guard lock(mutex_);
  awaited_ = std::move(hosts);
}

void Board::post(RunHeader header) {
  const std::lock_guard lock(mutex_);
  if (!history_) history_.emplace(std::move(header));
}

void Board::post(std::unique_ptr<const SkyFrames> sky) {
  const std::lock_guard lock(mutex_);
  sky_ = std::move(sky);
}

void Board::post(HostId host, Live live) {
  const std::lock_guard lock(mutex_);
  history_.value().add(host, std::move(live));
}

std::shared_ptr<const Document> Board::document(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const Instant now = Steady::now();
  if (path == kStatePath) watched_ = now;
  if (const auto found = made_.find(path); found != made_.end() && now < found->second.expires)
    return found->second.document;
  std::erase_if(made_, [&](const auto& each) { return each.second.expires <= now; });
  std::optional<Document> document = make(path);
  if (!document) return nullptr;
  const Made made{std::make_shared<const Document>(std::move(*document)), Steady::now() + lifetime(path)};
  return made_.emplace(path, made).first->second.document;
}

bool Board::is_end_awaited() const {
  const std::lock_guard lock(mutex_);
  return stage_ == Stage::kEnded && watched_ > ended_ - kPageReturns && Steady::now() < ended_ + kPageReturns;
}

std::optional<Document> Board::make(const std::string& path) const {
  if (path == "/")
    return Document{"text/html; charset=utf-8", fill_page(view_assets().at("live.html"), {}, view_assets())};
  if (path == kStatePath) return json_document(state());
  if (path == "/metrics") {
    return Document{"text/plain; version=0.0.4; charset=utf-8",
                    prometheus_text({.running = stage_ == Stage::kRunning,
                                     .silent = is_silent(),
                                     .summary = summary_,
                                     .history = history_ ? &*history_ : nullptr})};
  }
  const std::optional<int64_t> present = reel();
  if (!present || !history_) return std::nullopt;
  if (path == "/scene.json") return json_document(scene());
  if (path == "/traffic.json") return json_document(history_->traffic());
  if (path == "/pairs.json") return json_document(history_->all_pair_details());
  if (path == "/sky.bin") return Document{"application/octet-stream", sky_->encode(*present)};
  for (const auto& [ends, pair] : history_->pairs())
    if (path == fmt::format("/pair/{}/{}.json", index_of(ends.first), index_of(ends.second)))
      return json_document(history_->pair_detail(ends));
  return std::nullopt;
}

bool Board::is_silent() const {
  if (stage_ == Stage::kRunning) return Steady::now() - heard_ > kHostSilence;
  return stage_ == Stage::kCutShort;
}

std::optional<int64_t> Board::reel() const {
  if (!sky_ || !history_ || summary_.is_null()) return std::nullopt;
  return sky_->reel_at(time_of(summary_));
}

Json Board::state() const {
  constexpr std::array kNames = {"waiting", "running", "saving", "ended"};
  const std::optional<int64_t> present = reel();
  return {{"stage", is_silent() ? "silent" : kNames.at(index_of(stage_))},
          {"summary", summary_},
          {"awaited", stage_ == Stage::kSaving ? Json(awaited_) : Json::array()},
          {"down", history_ ? Json(history_->endpoints_down()) : Json::array()},
          {"without_satellite", history_ ? Json(history_->without_satellite()) : Json::array()},
          {"next_slot_ns", present ? Json(to_ns(sky_->next_slot(time_of(summary_)))) : Json()},
          {"next_own_slots_ns", present ? Json(sky_->next_own_slots_ns(time_of(summary_))) : Json()},
          {"reel", present ? Json(*present) : Json()}};
}

Json Board::scene() const {
  const RunHeader& header = history_.value().header();
  Json places = Json::array(), shells = Json::array();
  for (const Place& place : header.ground_places) places.push_back({place.lon_deg, place.lat_deg});
  for (const Shell& shell : sky_->shells())
    shells.push_back({{"name", shell.name}, {"first", shell.first}, {"count", shell.count}});
  return {{"run", header.run},
          {"satellites", header.satellites},
          {"gateways", header.gateways},
          {"names", header.node_names},
          {"places", places},
          {"servers", sky_->servers()},
          {"ground_links", sky_->ground_links()},
          {"carried", sky_->carried()},
          {"shells", shells}};
}

}  // namespace skein
