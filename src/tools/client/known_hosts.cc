#include "tools/client/known_hosts.hh"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/files.hh"

namespace skein {
namespace {

// A line for each run that was saved since the note was written.
std::filesystem::path later_runs_note(const Cluster& cluster) {
  return known_hosts_note(cluster) += ".since";
}

}  // namespace

NLOHMANN_JSON_SERIALIZE_ENUM(KnownHost::State, {{KnownHost::State::kNamed, "named"},
                                                {KnownHost::State::kJoining, "joining"},
                                                {KnownHost::State::kMet, "met"},
                                                {KnownHost::State::kGivenUp, "given up"}})

static void from_json(const nlohmann::json& host, KnownHost& known) {
  known = {{.name = host.at("name"),
            .address = host.at("address"),
            .port = host.at("port"),
            .data_in_file = host.at("data")},
           host.at("state")};
}

KnownHost& KnownHosts::at(const HostSpec& spec) {
  const auto found =
      std::ranges::find_if(hosts, [&](const KnownHost& each) { return each.spec.is_at(spec); });
  return found != hosts.end() ? *found : hosts.emplace_back(KnownHost{spec});
}

std::filesystem::path known_hosts_note(const Cluster& cluster) {
  return cluster.credentials / (cluster.file.filename() += ".hosts");
}

KnownHosts read_known_hosts(const Cluster& cluster) try {
  const nlohmann::json note = nlohmann::json::parse(read_file(known_hosts_note(cluster)));
  const std::filesystem::path file = note.at("file").get<std::string>();
  std::error_code hidden;
  if (std::filesystem::exists(file, hidden) && !std::filesystem::equivalent(file, cluster.file)) return {};
  KnownHosts known{.saved_runs = note.at("saved_runs"),
                   .former_files = note.value("former_files", std::set<std::string>{})};
  known.former_files.insert(file);
  std::erase_if(known.former_files,
                [&](const std::string& each) { return std::filesystem::exists(each, hidden); });
  std::ifstream later(later_runs_note(cluster));
  for (std::string run; later >> run;) known.saved_runs.insert(run);
  known.hosts = note.at("hosts").get<std::vector<KnownHost>>();
  return known;
} catch (const std::exception& error) {
  spdlog::debug("only the hosts that answer can tell of earlier ones: {}", error.what());
  return {};
}

static bool is_given_up(const KnownHost& known, const HostSpec& host) {
  return known.state == KnownHost::State::kGivenUp && known.spec.is_at(host);
}

// Those of every file that has these keys.
static void for_each_note(const Cluster& cluster, const auto& visit) {
  std::error_code hidden;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(cluster.credentials, hidden)) {
    try {
      if (file.extension() == ".hosts") visit(file, nlohmann::json::parse(read_file(file)));
    } catch (const std::exception& error) {
      spdlog::debug("{} is left out: {}", file.string(), error.what());
    }
  }
}

bool was_given_up(const Cluster& cluster, const HostSpec& host) {
  bool was = false;
  for_each_note(cluster, [&](const std::filesystem::path& /*file*/, const nlohmann::json& note) {
    for (const nlohmann::json& known : note.at("hosts")) was |= is_given_up(known.get<KnownHost>(), host);
  });
  return was;
}

std::vector<KnownHost> hosts_of_vanished_files(const Cluster& cluster) {
  std::vector<KnownHost> hosts;
  for_each_note(cluster, [&](const std::filesystem::path& /*file*/, const nlohmann::json& note) {
    if (std::filesystem::exists(note.at("file").get<std::string>())) return;
    for (const nlohmann::json& known : note.at("hosts")) hosts.push_back(known.get<KnownHost>());
  });
  return hosts;
}

void take_back_given_up(const Cluster& cluster) {
  for_each_note(cluster, [&](const std::filesystem::path& file, nlohmann::json note) {
    const auto is_back = [&](const nlohmann::json& known) {
      return std::ranges::any_of(
          cluster.hosts, [&](const HostSpec& host) { return is_given_up(known.get<KnownHost>(), host); });
    };
    if (std::erase_if(note.at("hosts").get_ref<nlohmann::json::array_t&>(), is_back) > 0)
      replace_file(file, note.dump(1));
  });
}

void write_known_hosts(const Cluster& cluster, const KnownHosts& known) try {
  nlohmann::json hosts = nlohmann::json::array();
  for (const auto& [spec, state] : known.hosts) {
    hosts.push_back({{"name", spec.name},
                     {"address", spec.address},
                     {"port", spec.port},
                     {"data", spec.data_in_file},
                     {"state", state}});
  }
  const nlohmann::json note{{"file", cluster.file.string()},
                            {"former_files", known.former_files},
                            {"hosts", hosts},
                            {"saved_runs", known.saved_runs}};
  replace_file(known_hosts_note(cluster), note.dump(1, ' ', false, nlohmann::json::error_handler_t::replace));
  std::filesystem::remove(later_runs_note(cluster));
} catch (const std::runtime_error& error) {
  spdlog::debug("the cluster's hosts are not noted: {}", error.what());
}

void note_saved_run(const Cluster& cluster, const std::string& run) {
  std::error_code hidden;
  if (std::filesystem::exists(known_hosts_note(cluster), hidden))
    std::ofstream(later_runs_note(cluster), std::ios::app) << run + '\n';
}

}  // namespace skein
