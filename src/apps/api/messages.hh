#pragma once

#include <optional>
#include <span>
#include <string>

#include "apps/api/link_view.hh"
#include "model/handover/satellites_in_view.hh"
#include "record/records.hh"

// The JSON of docs/applications.md. Each message is one line.
namespace skein {

std::string link_message(const Network& network, int64_t start_unix_ns, EndpointId endpoint,
                         const LinkView& link, RunTime now);
std::string notice_message(const Network& network, int64_t start_unix_ns, Notice::Kind kind,
                           const LinkChange& change);
// Without a run there is no wall-clock time.
std::string satellites_message(const Network& network, std::optional<int64_t> start_unix_ns,
                               EndpointId endpoint, std::span<const SatelliteInView> satellites,
                               RunTime time);
std::string handover_message(const Network& network, int64_t start_unix_ns, NodeId satellite, RunTime at);
std::string error_message(std::string_view problem);

// The satellite's name, or nothing if the body is not {"satellite": NAME}.
std::optional<std::string> read_handover_request(std::string_view body);

}  // namespace skein
