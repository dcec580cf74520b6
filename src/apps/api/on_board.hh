#pragma once

#include <string>
#include <string_view>

#include "model/topology/epoch.hh"

// The API's answers to an endpoint on a satellite, as docs/orbit.md gives them.
namespace skein {

inline bool is_asked_on_board(std::string_view path) {
  return path == "/position" || path == "/neighbours" || path == "/contacts";
}

struct BoardQuestion {
  EndpointId endpoint{};
  std::string_view path, query;
  int64_t start_unix_ns = 0;
};

// A line of JSON, as of the epoch's start. Throws InputError if the endpoint is on the ground, or the query
// is wrong.
std::string answer_on_board(const Network& network, const Epoch& epoch, const BoardQuestion& question);

}  // namespace skein
