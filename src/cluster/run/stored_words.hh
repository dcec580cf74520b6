#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "cluster/protocol/peer_protocol.hh"
#include "cluster/store/store.hh"

namespace skein {

// A host's last Progress in the runs that it finished before it was restarted, worked out from its parts. It
// stands in for LastWords, so that a restart moves no host to another side. Thread-safe.
class StoredWords {
 public:
  StoredWords(Store& store, std::string host) : store_(store), host_(std::move(host)) {}

  // Nothing unless this disk saw the run through. The first call for a run reads all of the part.
  std::optional<Progress> on(const std::string& run);

 private:
  std::optional<ObjectKey> find_own_part(const std::string& run);

  Store& store_;
  const std::string host_;
  std::mutex mutex_;
  std::map<std::string, std::optional<Progress>> read_;
};

}  // namespace skein
