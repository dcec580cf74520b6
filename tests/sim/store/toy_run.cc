#include "sim/store/toy_run.hh"

#include <nlohmann/json.hpp>

#include "cluster/archive/revisions.hh"
#include "cluster/transport/errors.hh"

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kTick = 500ms;

// Like a spool, it outlives a failing disk.
class Stream {
 public:
  Stream(Store& store, ObjectKey key) : key_(std::move(key)) {
    attempt([&] { writer_ = store.stream(key_); });
  }

  const ObjectKey& key() const { return key_; }

  void catch_up(const std::vector<std::string>& records) {
    if (!writer_) return;
    attempt([&] {
      for (; written_ < records.size(); ++written_) writer_->append(std::string{records[written_]});
      if (written_ % 2 == 0) writer_->sync();
    });
  }

  bool seal(bool torn) {
    return writer_ && attempt([&] { std::exchange(writer_, nullptr)->seal(torn); });
  }

  void discard() {
    if (writer_) attempt([&] { writer_->discard(); });
  }

 private:
  bool attempt(const std::function<void()>& step) {
    try {
      step();
      return true;
    } catch (const std::runtime_error&) {
      writer_.reset();
      return false;
    }
  }

  ObjectKey key_;
  std::unique_ptr<ObjectWriter> writer_;
  size_t written_ = 0;
};

void carry_out(Lab& lab, Process& process, Archive& archive, RunScript& script, size_t self) {
  const size_t hosts = script.machines.size();
  const auto id = [](size_t host) { return static_cast<HostId>(host); };
  const auto record = [&](std::string line) {
    if (process.is_alive()) script.records[self].push_back(std::move(line));
  };
  std::set<size_t> lost;
  Stream part(archive.store(), {script.id, part_name(id(self))});
  std::map<size_t, Stream> mirrors;
  for (size_t step = 1; step < std::min<size_t>(kWantedCopies, hosts); ++step) {
    const size_t from = (self + hosts - step) % hosts;
    mirrors.try_emplace(from, archive.store(), ObjectKey{script.id, mirror_name(id(from), id(self))});
  }
  const auto write_down = [&] {
    part.catch_up(script.records[self]);
    for (auto& [from, mirror] : mirrors) {
      if (!lost.contains(from)) mirror.catch_up(script.records[from]);
    }
  };

  for (unsigned tick = 0; tick < script.ticks; ++tick, process.sleep(kTick)) {
    for (size_t peer = 0; peer < hosts; ++peer) {
      const bool heard = script.processes[peer]->is_alive() && !script.processes[peer]->is_paused() &&
                         lab.network.carries(script.machines[peer], script.machines[self]);
      if (!heard && lost.insert(peer).second) record(fmt::format("lost {};", peer));
    }
    record(fmt::format("tick {};", tick));
    write_down();
  }
  record(fmt::format("end {};", self));
  write_down();
  script.part_saved[self] = part.seal(false) && archive.save({part.key()}).saved;

  process.sleep(100ms);
  write_down();
  std::vector<ObjectKey> kept;
  for (auto& [from, mirror] : mirrors) {
    if (script.part_saved[from] && !lost.contains(from)) {
      mirror.discard();
    } else if (mirror.seal(true)) {
      kept.push_back(mirror.key());
    }
  }
  if (!kept.empty()) archive.save(kept);
}

}  // namespace

bool launch_toy_run(Lab& lab, Process& client, size_t machine, const std::string& run, unsigned ticks,
                    const std::vector<size_t>& group) {
  RunScript& script = lab.scripts[run] = {.id = run, .ticks = ticks};
  script.order = client.now().count() + lab.scripts.size();
  std::vector<std::unique_ptr<Socket>> hosts(lab.hosts());
  client.run_together(hosts.size(), [&](size_t host) {
    if (!group.empty() && std::ranges::count(group, host) == 0) return;
    try {
      hosts[host] = lab.network.dial(client, machine, host, "run", kPatience);
    } catch (const WireError&) {
      return;  // The run starts without it.
    }
  });
  const auto ask_each = [&](const std::string& question) {
    for (const size_t host : script.machines) {
      hosts[host]->send(question, kPatience);
      hosts[host]->receive(4 * kPatience);
    }
  };
  for (size_t host = 0; host < hosts.size(); ++host) {
    if (hosts[host]) script.machines.push_back(host);
  }
  if (script.machines.size() < group.size()) return false;
  script.records.resize(script.machines.size());
  script.part_saved.resize(script.machines.size());
  try {
    ask_each(run);
    ask_each("store the scenario");
    for (const size_t host : script.machines) hosts[host]->send("start", kPatience);
  } catch (const WireError&) {
    return false;
  }
  return !script.machines.empty();
}

void take_part_in_toy_run(Lab& lab, Process& process, Archive& archive, Socket& client,
                          const std::string& run) {
  RunScript& script = lab.scripts.at(run);
  const size_t self = script.processes.size();
  script.processes.push_back(&process);
  const Archive::Presence presence(archive, run);
  client.send("reserved", kPatience);

  client.receive(8 * kPatience);
  const auto hosts = static_cast<uint32_t>(script.machines.size());
  std::optional<Enrolment> enrolment;
  try {
    archive.store().put({run, kScenarioObject}, fmt::format("{} hosts;{:{}}", hosts, "", lab.scenario_bytes));
    Roll places;
    for (const size_t machine : script.machines) places.insert(lab.place_of(machine));
    const ObjectKey start =
        archive.store().put({run, start_name({script.order, hosts})}, text_of(places)).key;
    if (self == 0 && !archive.save({{run, kScenarioObject}, start}).saved) return;
    enrolment.emplace(archive.store(), run, static_cast<HostId>(self));
  } catch (const std::runtime_error&) {
    return;
  }
  client.send("ready", kPatience);
  client.receive(8 * kPatience);
  enrolment->begin();
  carry_out(lab, process, archive, script, self);
}

std::string read_toy_result(Results& results, const std::string& run, const Revision& revision) {
  std::string all;
  for (const PartPrefix& source : sources_of(revision)) {
    std::string bytes;
    results.read({run, source.name}, [&](std::string_view piece) { bytes += piece; });
    if (bytes.size() < source.bytes) throw StoreError("only the beginning of a part is within reach");
    all += source.name == kScenarioObject ? bytes : bytes.substr(0, source.bytes);
  }
  return all;
}

std::string summarize_toy_run(Results& results, const std::string& run, const Revision& revision) {
  const std::string text = read_toy_result(results, run, revision);
  const auto has = [&](const std::string& words) { return text.find(words) != std::string::npos; };
  nlohmann::json hosts;
  bool whole = !has("lost");
  for (int host = 0; host < std::stoi(text); ++host) {
    hosts.push_back({{"lost_by", std::vector<std::string>(has(fmt::format("lost {};", host)) ? 1 : 0)}});
    whole = whole && has(fmt::format("end {};", host));
  }
  const char* const verdict = whole ? "valid" : has("end") ? "degraded" : "incomplete";
  return nlohmann::json{{"verdict", verdict}, {"hosts", hosts}}.dump();
}

}  // namespace skein::sim
