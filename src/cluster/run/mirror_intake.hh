#pragma once

#include "cluster/archive/mirrors.hh"

namespace skein {

// The holder's end of other hosts' MirrorFeeds. For one thread at a time.
class MirrorIntake {
 public:
  MirrorIntake(Archive& archive, std::string run, HostId self) : mirrors_(archive, std::move(run), self) {}

  // Returns whether that host is now to be told that its output has been taken. Throws for a message that no
  // MirrorFeed sends.
  bool take(HostId from, std::string_view message);
  Mirrors& mirrors() { return mirrors_; }

 private:
  Mirrors mirrors_;
  HostSet unacknowledged_ = 0;  // The hosts that wait to send more output.
};

}  // namespace skein
