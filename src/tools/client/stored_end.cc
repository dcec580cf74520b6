#include "tools/client/stored_end.hh"

#include <algorithm>

#include "cluster/archive/part_facts.hh"
#include "cluster/archive/revisions.hh"
#include "cluster/archive/saved_revision.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

using StoreList = std::optional<std::vector<ObjectInfo>>;  // Nothing from a host that did not answer.

StoredEnd end_among(const std::vector<StoreList>& stores,
                    const std::function<std::string(size_t store, const ObjectKey&)>& read) {
  const bool has_every_store = std::ranges::all_of(stores, &StoreList::has_value);
  StoredEnd end{.is_certain = has_every_store};
  std::vector<Revision> revisions;
  for (size_t store = 0; store < stores.size(); ++store) {
    for (const ObjectInfo& object : stores[store].value_or(std::vector<ObjectInfo>{})) {
      end.is_recorded |= is_whole_part(object);
      if (!is_revision_name(object.key.name)) continue;
      end.is_certain = true;
      if (std::ranges::count(revisions, object.key.name, revision_name) > 0) continue;
      try {
        revisions.push_back(decode_revision(read(store, object.key)));
      } catch (const std::runtime_error&) {
        // Another store may have it too.
      }
    }
  }
  if (const Revision* const saved = find_saved(revisions, has_every_store)) end.summary = saved->summary;
  return end;
}

}  // namespace

StoredEnd stored_end_of(const HostDirectory& cluster, const std::string& run) {
  const auto list = [&](size_t host) -> StoreList {
    try {
      return cluster.connect(host)->ask<Holdings>(AskHoldings{run}, HostDirectory::kAnswerWithin).objects;
    } catch (const std::runtime_error&) {
      return std::nullopt;
    }
  };
  return end_among(in_parallel(cluster.size(), list), [&](size_t host, const ObjectKey& key) {
    // Not through ClusterResults, which would wait for a host that is repairing its store.
    const std::unique_ptr<ControlChannel> channel = cluster.connect(host);
    channel->send(AskObject{key});
    for (std::string text;;) {
      ControlMessage message = cluster.receive_while_alive(*channel);
      if (std::holds_alternative<Done>(message)) return text;
      text += ControlChannel::expect<Piece>(std::move(message)).bytes;
    }
  });
}

StoredEnd stored_end_of(const std::filesystem::path& store_folder, const std::string& run) {
  return end_among({peek_at_run(store_folder, run)}, [&](size_t /*store*/, const ObjectKey& key) {
    return peek_at_object(store_folder, key)->read_all();
  });
}

std::string summary_of_parts(const std::filesystem::path& store_folder, const std::string& run) {
  std::optional<RunHeader> header;
  std::vector<HostFacts> hosts;
  RunTime end{};
  try {
    for (const ObjectInfo& object : peek_at_run(store_folder, run)) {
      if (!is_records_name(object.key.name)) continue;
      if (!header) header = read_header(*peek_at_object(store_folder, object.key));
      end = std::max(end, hosts.emplace_back(read_facts(*peek_at_object(store_folder, object.key))).end);
    }
  } catch (const std::runtime_error&) {
    return {};
  }
  return header ? to_json(summary_so_far(*header, hosts, end, find_sides(hosts, {}))) : "";
}

}  // namespace skein
