#pragma once

#include <functional>
#include <optional>
#include <variant>
#include <vector>

#include "base/host_set.hh"
#include "model/scenario/changes.hh"
#include "record/run_records.hh"

// What hosts say to each other as they agree on changes.
namespace skein {

// What one host brings to a decision.
struct Proposal {
  static constexpr uint64_t kTooLate = UINT64_MAX;

  HostId host{};
  uint64_t epoch = kTooLate;  // The first that it can still change. It settles no more until the decision.
  HostSet cut_off = 0;        // Peers that it has lost.
  HostSet overdue = 0;        // Those of them lost long enough ago for the others to know, had they died.
  std::vector<ChangeRequest> requests;
  // Peers that it has not lost. A second proposal only narrows this, so it may differ between hosts.
  HostSet kept = 0;
  std::vector<HostId> placement;  // If it asks for satellites to move: each one's host.
  bool can_store = true;          // Its disk takes what is written.
  SeenQueues queues;
  bool is_ending = false;     // Its run has ended or been stopped, so only losses still change the sky.
  uint32_t spare = 0;         // See ChangeTarget::spare_time().
  uint64_t first_return = 0;  // See ChangeTarget::first_return().
  // Epochs: the first whose births it can still skip, and how far it asks to, if it is behind after a loss.
  uint64_t births_held_from = 0, no_births_until = 0;
  std::optional<LoggedAnswer> answer;  // The controller's.
};

// One host's message of one round.
struct Round {
  uint64_t decision = 0;
  uint32_t number = 0;              // From 1.
  std::vector<Proposal> proposals;  // Those that it has not sent before.
  bool has_decided = false;
};

// The sender has made that decision.
struct Confirmation {
  uint64_t decision = 0;
  bool is_stored = false;  // All up to that one are on its disk.
};

using AgreementMessage = std::variant<Round, Confirmation>;
// Sends to every peer, in order.
using TellPeers = std::function<void(const AgreementMessage&)>;

}  // namespace skein
