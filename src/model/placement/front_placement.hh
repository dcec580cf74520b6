#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/placement/host_power.hh"
#include "model/scenario/scenario.hh"

// With a lead, one host has the front and every endpoint. These throw InputError if endpoints ask for
// different hosts.
namespace skein {

// Nothing unless endpoints ask for one of `host_names`.
std::optional<HostId> host_asked_for_front(const Scenario& scenario, std::span<const std::string> host_names);

// That one, or else the one that a rehearsal has chosen, or else the first. Nothing without a lead.
std::optional<HostId> place_front(const Scenario& scenario, std::span<const std::string> host_names,
                                  std::span<const HostPower> powers);

// Whether that host gets no satellites, in real time on several machines.
bool front_rests(const Scenario& scenario, size_t hosts, bool is_light);

}  // namespace skein
