#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/transport/cluster.hh"

// A note among the keys of what a cluster file has named, so that no edit makes a host or its runs drop out
// of sight.
namespace skein {

struct KnownHost {
  enum class State : uint8_t {
    kNamed,    // No command has met it, but it may have been started by hand.
    kJoining,  // As in HostCensus::is_joining.
    kMet,      // It has been running, and has not handed over.
    kGivenUp,  // It was silent when it left the file, and the others had every result.
  };

  HostSpec spec;
  State state = State::kNamed;
};

struct KnownHosts {
  std::vector<KnownHost> hosts;
  std::set<std::string> saved_runs;  // As the last `up` or `down` saw them, and as clients have added since.
  std::set<std::string> former_files;  // Where the cluster file has been, and where none is now.

  // It is added if need be.
  KnownHost& at(const HostSpec& spec);
};

// Empty if there is no note, or if it has been copied from that of a file which is still there.
KnownHosts read_known_hosts(const Cluster& cluster);
// Does nothing if the note cannot be written.
void write_known_hosts(const Cluster& cluster, const KnownHosts& known);
// Adds to the note, if there is one. Many clients may do so at once.
void note_saved_run(const Cluster& cluster, const std::string& run);
// Whether that host was silent when it left some file that has these keys, and so has not heard of it.
bool was_given_up(const Cluster& cluster, const HostSpec& host);
// The hosts of the files with these keys that have gone, and so may have been renamed.
std::vector<KnownHost> hosts_of_vanished_files(const Cluster& cluster);
// Once all its hosts go by this file, none of them is given up in any note.
void take_back_given_up(const Cluster& cluster);
std::filesystem::path known_hosts_note(const Cluster& cluster);

}  // namespace skein
