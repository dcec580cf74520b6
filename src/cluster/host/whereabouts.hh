#pragma once

#include <filesystem>
#include <string>

#include "cluster/transport/cluster.hh"

// Where hosts keep their data, so that `cluster up` never starts an empty twin of one. Each whose folder does
// not follow from the cluster file has a note among the credentials.
namespace skein {

// An empty `data` removes the note. It does nothing if the note cannot be written.
void note_whereabouts(const Cluster& cluster, const std::string& host, const std::filesystem::path& data);
// Empty if there is no note.
std::filesystem::path noted_whereabouts(const Cluster& cluster, const std::string& host);

// Where the systemd unit has its files.
struct UnitPaths {
  std::filesystem::path cluster_file = "/etc/skein/cluster.toml", data = "/var/lib/skein";
};

// Throws InputError if the host has, or may have, a store on this machine that is not in `host.data`: in
// `noted`, or without that where the systemd unit has it.
void refuse_twin(const HostSpec& host, const std::filesystem::path& noted, const UnitPaths& unit = {});
// The same for a host that has no store yet, if `other` has one.
void refuse_first_start(const HostSpec& host, const std::filesystem::path& other);

}  // namespace skein
