#include "tools/client/other_sides.hh"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "results/verdict/largest_partition.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kBetweenRounds = 200ms;

size_t position_of(const nlohmann::json& host, const Cluster& cluster) {
  return index_of(cluster.find(host.at("name").get<std::string>()));
}

// Null unless the host has finished that run.
const Progress* last_word_on(const std::string& run, const Reply& reply) {
  if (!reply.status || reply.status->word_on != run) return nullptr;
  const Progress& word = reply.status->word;
  return word.state >= RunState::kRecorded && word.state != RunState::kLeft ? &word : nullptr;
}

}  // namespace

std::vector<size_t> up_side_of(const std::string& run, const std::vector<Reply>& replies) {
  std::array<size_t, kMaxHosts> positions{};
  std::array<HostGroup, kMaxHosts> lost;
  HostGroup finishers, kept;
  std::vector<HostFacts> facts;
  for (size_t host = 0; host < replies.size(); ++host) {
    const Progress* const word = last_word_on(run, replies[host]);
    if (word == nullptr) continue;
    const size_t in_run = index_of(word->facts.host);
    finishers.set(in_run);
    lost[in_run] = word->lost;
    kept |= ~word->lost;
    positions[in_run] = host;
    facts.push_back(word->facts);
  }
  std::vector<size_t> side;
  // A host that some finisher has kept has finished too, whether or not this client reaches it.
  const HostGroup up = find_sides(finishers | kept, lost, facts).largest_partition;
  for (const HostId host : hosts_in((up & finishers).to_ullong())) side.push_back(positions[index_of(host)]);
  return side;
}

std::vector<size_t> unseen_among(const std::vector<Reply>& replies) {
  std::vector<size_t> hosts;
  for (size_t host = 0; host < replies.size(); ++host) {
    if (replies[host].is_unseen()) hosts.push_back(host);
  }
  return hosts;
}

// A host that is off now counts against the side that answered too: it may have been part of a majority that
// has taken that side down for good.
UnseenSide unseen_side_of(const std::string& run, const std::string& summary, const Cluster& cluster,
                          const std::vector<Reply>& replies) {
  const nlohmann::json hosts = nlohmann::json::parse(summary).at("hosts");
  HostSet side = 0, parted = first_hosts(hosts.size()), outvoted = 0, fell_silent = 0;
  for (const size_t host : up_side_of(run, replies)) {
    const Progress& word = replies[host].status->word;
    side |= only(word.facts.host);
    parted &= word.lost;
    outvoted |= word.facts.outvoted;
    for (const PeerLoss& loss : word.facts.losses)
      fell_silent |= loss.cause.starts_with("silent") ? only(loss.peer) : 0;
  }
  UnseenSide unseen;
  for (const HostId host : hosts_in(parted)) {
    const size_t position = position_of(hosts[index_of(host)], cluster);
    const Reply& reply = replies[position];
    const bool is_rival = !contains(outvoted, host) && !outnumbers(side, parted & ~outvoted);
    unseen.may_have_been_up |=
        is_rival && (reply.is_unseen() || (reply.is_off && contains(fell_silent, host)));
    if (!reply.is_unseen()) continue;
    unseen.hosts.push_back(position);
    unseen.may_be_up |= is_rival;
  }
  return unseen;
}

// The user's stop is for every host. One that hosts came to themselves must not end a side that is down only
// for want of its word.
std::vector<size_t> hosts_to_stop(const Status& status, HostSet others, const Cluster& cluster) {
  if (!status.is_running() || status.out_of_reach.empty()) return {};
  const nlohmann::json summary = nlohmann::json::parse(status.summary);
  if (summary.at("stopped").is_null()) return {};
  const bool was_asked = summary.at("stopped").at("reason") == "asked";
  const nlohmann::json& hosts = summary.at("hosts");
  const HostSet heard = others | only(status.word.facts.host);
  std::vector<size_t> positions;
  for (const HostId host : hosts_in(first_hosts(hosts.size()))) {
    const nlohmann::json& entry = hosts[index_of(host)];
    if (was_asked || (contains(heard, host) && entry.at("state") != "up"))
      positions.push_back(position_of(entry, cluster));
  }
  return positions;
}

void OtherSides::take_survey(const std::string& run, const std::vector<Reply>& replies) {
  run_ = run;
  for (size_t host = 0; host < replies.size(); ++host) {
    take(host, replies[host]);
    // A survey may not have named the run, and a host that has been in another since then speaks of that.
    if (replies[host].status && !heard_[host].word) {
      asked_.erase(host);
    } else {
      asked_.insert(host);
    }
  }
  next_round_ = after(kBetweenRounds);
}

bool OtherSides::ask_after(const HostDirectory& directory, const Status& status) {
  timeout_ = {status.host_timeout};
  if (asking_again_.valid() && asking_again_.wait_for(0s) == std::future_status::ready) {
    for (const auto& [host, reply] : asking_again_.get()) take(host, reply);
    next_round_ = after(kBetweenRounds);
  }

  std::vector<size_t> hosts;
  for (const std::string& name : status.out_of_reach)
    hosts.push_back(index_of(directory.cluster().find(name)));
  std::erase_if(asked_, [&](size_t host) { return std::ranges::count(hosts, host) == 0; });
  if (!asked_.empty() && !asking_again_.valid() && after(0s) >= next_round_)
    asking_again_ =
        std::async(std::launch::async, &OtherSides::ask, directory, hosts, run_, timeout_.client_patience());

  std::erase_if(hosts, [this](size_t host) { return !asked_.insert(host).second; });
  for (const auto& [host, reply] : ask(directory, hosts, run_, timeout_.client_patience())) take(host, reply);
  return !hosts.empty();
}

bool OtherSides::wait_for_silent_ones(const HostDirectory& directory, const Status& status) {
  if (status.word.lost == 0) return false;
  const nlohmann::json hosts = nlohmann::json::parse(status.summary).at("hosts");
  HostSet up = 0, rivals = 0;
  std::vector<size_t> silent;
  for (const HostId host : hosts_in(first_hosts(hosts.size()))) {
    const nlohmann::json& entry = hosts[index_of(host)];
    const size_t position = position_of(entry, directory.cluster());
    // A partition's hosts are lost some milliseconds apart.
    if (entry.at("state") == "up" && !contains(status.word.failing, host)) {
      up |= only(host);
    } else if (is_silent(position) && !contains(status.word.facts.outvoted, host)) {
      rivals |= only(host);
      silent.push_back(position);
    }
  }
  if (silent.empty() || outnumbers(up, rivals)) return false;
  for (const auto& [host, reply] : ask(directory, silent, run_, HostDirectory::kAnswerWithin))
    take(host, reply);
  return true;
}

std::optional<size_t> OtherSides::host_that_is_up(const HostDirectory& directory,
                                                  const Status& status) const {
  if (status.out_of_reach.empty()) return std::nullopt;
  const nlohmann::json hosts = nlohmann::json::parse(status.summary).at("hosts");
  if (hosts.at(index_of(status.word.facts.host)).at("state") == "up") return std::nullopt;
  for (const nlohmann::json& host : hosts) {
    const auto heard = heard_.find(position_of(host, directory.cluster()));
    if (host.at("state") == "up" && heard != heard_.end() && heard->second.is_running) return heard->first;
  }
  return std::nullopt;
}

// A host that has lost some other keeps its say through a silence that would not lose it.
std::vector<Progress> OtherSides::words() const {
  std::vector<Progress> words;
  for (const auto& [host, heard] : heard_) {
    if (!asked_.contains(host) || !heard.word) continue;
    if (!heard.is_silent || (heard.word->lost != 0 && after(0s) < heard.time + timeout_.lost_after()))
      words.push_back(*heard.word);
  }
  return words;
}

OtherSides::Replies OtherSides::ask(const HostDirectory& directory, const std::vector<size_t>& hosts,
                                    const std::string& run, Nanos patience) {
  std::vector<Reply> answers =
      in_parallel(hosts.size(), [&](size_t at) { return directory.ask(hosts[at], patience, run); });
  Replies replies;
  for (size_t at = 0; at < hosts.size(); ++at) replies.emplace(hosts[at], std::move(answers[at]));
  return replies;
}

void OtherSides::take(size_t host, const Reply& reply) {
  Heard& heard = heard_[host];
  if (reply.time < heard.time) return;
  heard.is_silent = reply.is_unseen();
  heard.is_running = reply.status && reply.status->is_running() && reply.status->run == run_;
  if (heard.is_silent) return;
  const bool has_word = reply.status && reply.status->word_on == run_;
  heard.word = has_word ? std::optional{reply.status->word} : std::nullopt;
  heard.time = reply.time;
}

}  // namespace skein
