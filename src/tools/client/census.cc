#include "tools/client/census.hh"

#include <algorithm>

#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

std::optional<Setup> setup_if_it_answers(const HostDirectory& directory, size_t host) try {
  return directory.ask_patiently<Setup>(*directory.connect(host), AskSetup{});
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool may_share_folder(const HostSpec& one, const HostSpec& other) {
  return one.address == other.address &&
         (one.name == other.name || one.port == other.port || one.data_in_file == other.data_in_file);
}

}  // namespace

HostCensus::HostCensus(const HostDirectory& directory)
    : cluster_(directory.cluster()),
      known_(read_known_hosts(cluster_)),
      setups_(
          in_parallel(directory.size(), [&](size_t host) { return setup_if_it_answers(directory, host); })) {
  KnownHosts all = known_;
  for (size_t host = 0; host < setups_.size(); ++host) {
    const std::optional<Setup>& setup = setups_[host];
    if (!setup || is_joining(host)) continue;
    for (const HostSpec& spec : setup->hosts) all.at(spec);
  }
  for (const HostSpec& present : cluster_.hosts)
    std::erase_if(all.hosts, [&](const KnownHost& each) { return each.spec.is_at(present); });
  ask_after(all.hosts);
}

void HostCensus::ask_after(const std::vector<KnownHost>& hosts) {
  // Most that were given up are gone for good, and would hold up every command.
  constexpr Nanos kGlimpse = std::chrono::milliseconds{500};
  for (const KnownHost& host : hosts) {
    former_.push_back({host});
    former_.back().spec.data = cluster_.file.parent_path() / host.spec.data_in_file;
  }
  const HostDirectory directory = directory_of(cluster_, former_);
  const std::vector<std::string> own = host_names(cluster_.hosts);
  in_parallel(former_.size(), [&](size_t at) {
    FormerHost& host = former_[at];
    host.reply =
        directory.ask(at, host.state == KnownHost::State::kGivenUp ? kGlimpse : HostDirectory::kAnswerWithin);
    if (host.reply.status) host.setup = setup_if_it_answers(directory, at);
    if (!host.setup) return false;
    const std::vector<std::string> theirs = host_names(host.setup->hosts);
    const std::filesystem::path file = host.setup->file;
    std::error_code hidden;
    const bool is_own =
        known_.former_files.contains(file) || std::filesystem::equivalent(file, cluster_.file, hidden);
    host.has_moved_on =
        (file.filename() != cluster_.file.filename() || (host.setup->is_by_cluster_up && !is_own)) &&
        std::ranges::find_first_of(theirs, own) == theirs.end();
    return true;
  });
  // A host may be reached at several addresses.
  for (const std::optional<Setup>& present : setups_) {
    std::erase_if(former_, [&](const FormerHost& host) {
      return present && host.setup && host.setup->process == present->process;
    });
  }
}

std::vector<FormerHost> HostCensus::leaving() const {
  std::vector<FormerHost> hosts;
  for (const FormerHost& host : former_) {
    if (!host.setup || (host.has_moved_on && host.state != KnownHost::State::kMet)) continue;
    const auto is_same = [&](const FormerHost& other) { return other.setup->process == host.setup->process; };
    if (std::ranges::none_of(hosts, is_same)) hosts.push_back(host);
  }
  return hosts;
}

std::vector<std::string> HostCensus::accounted() const {
  std::vector<std::string> names;
  KnownHosts known = with_those_met();
  const bool has_met_any = std::ranges::count(known.hosts, KnownHost::State::kMet, &KnownHost::state) > 0;
  for (const HostSpec& host : cluster_.hosts) {
    const auto is_away = [&](const FormerHost& former) {
      return former.spec.name == host.name && !former.setup;
    };
    if (known.at(host).state == KnownHost::State::kMet ||
        (has_met_any && std::ranges::none_of(former_, is_away)))
      names.push_back(host.name);
  }
  return names;
}

bool HostCensus::is_joining(size_t position) const {
  using State = KnownHost::State;
  const HostSpec& host = cluster_.hosts[position];
  const auto has = [](const auto& hosts, const HostSpec& spec) {
    return std::ranges::count(hosts, spec.name, &HostSpec::name) > 0;
  };
  const auto is_it = [&](const HostSpec& spec) { return may_share_folder(spec, host); };
  const auto is_its_peer = [&](const HostSpec& spec) {
    return setups_[position] && spec.name != host.name && has(setups_[position]->hosts, spec);
  };
  const std::vector<HostSpec> givers = directory_of(cluster_, leaving()).cluster().hosts;
  bool has_others = false;
  for (const KnownHost& known : known_.hosts) {
    if (known.state == State::kJoining || known.state == State::kGivenUp) continue;
    if (is_it(known.spec) || is_its_peer(known.spec)) return false;
    const bool stays = std::ranges::any_of(
        cluster_.hosts, [&](const HostSpec& each) { return may_share_folder(known.spec, each); });
    // One whose name stays may only have moved.
    const bool hands_over = has(givers, known.spec) && !has(cluster_.hosts, known.spec);
    has_others |= known.state == State::kMet && (stays || hands_over);
  }
  // A file with a new name has no note.
  if (known_.hosts.empty()) {
    for (const KnownHost& known : hosts_of_vanished_files(cluster_)) {
      if (known.state == State::kMet && is_it(known.spec)) return false;
    }
  }
  for (size_t other = 0; other < setups_.size(); ++other) {
    const std::optional<Setup>& theirs = setups_[other];
    has_others |= other != position && theirs && theirs->is_by_cluster_up && !has(theirs->hosts, host) &&
                  std::ranges::none_of(theirs->hosts, is_it) && !is_its_peer(cluster_.hosts[other]);
  }
  return has_others;
}

KnownHosts HostCensus::with_those_met() const {
  KnownHosts known = known_;
  for (size_t host = 0; host < setups_.size(); ++host) {
    if (is_joining(host)) {
      known.at(cluster_.hosts[host]).state = KnownHost::State::kJoining;
    } else if (setups_[host]) {
      known.at(cluster_.hosts[host]).state = KnownHost::State::kMet;
    }
  }
  return known;
}

HostDirectory directory_of(const Cluster& cluster, const std::vector<FormerHost>& hosts) {
  Cluster other{cluster.file, cluster.credentials};
  for (const FormerHost& host : hosts) other.hosts.push_back(host.spec);
  return HostDirectory(std::move(other));
}

std::vector<std::string> host_names(const std::vector<HostSpec>& hosts) {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const HostSpec& host : hosts) names.push_back(host.name);
  std::ranges::sort(names);
  return names;
}

}  // namespace skein
