#pragma once

#include <optional>
#include <vector>

#include "model/topology/network.hh"

namespace skein {

// The epochs in which a satellite is in reach of a gateway, or of an endpoint that is a terminal.
struct Contact {
  NodeId station{};
  uint64_t first_epoch = 0;
  std::optional<uint64_t> end_epoch;  // The first that is out of reach, unless that is too far ahead.
};

// How far ahead contacts are looked for: a day of orbit time, or of run time if that is less.
uint64_t most_epochs_to_contact(const TimeSettings& time);

// Those that hold in any of the epochs from `first` to `last`, in the order in which they begin. They follow
// from geometry alone. One of under a second of orbit time may be missed.
std::vector<Contact> find_contacts(const Network& network, NodeId satellite, uint64_t first, uint64_t last);

}  // namespace skein
