#pragma once

#include "base/ids.hh"
#include "model/scenario/scenario.hh"

// Which links a request to an endpoint's API is about.
namespace skein {

// Those whose notices it gets, with its own first link first.
std::vector<EndpointId> links_heard_by(const Scenario& scenario, EndpointId endpoint);

// Whether the scenario shows that this link's notices are meant to be read: an endpoint asks for them, or
// they have settings of their own and there are applications.
bool are_notices_awaited(const Scenario& scenario, EndpointId link);

struct LinkChoice {
  std::vector<EndpointId> links;
  std::string problem;  // If there are none.
};

// Its own, less those that the query's `link` rules out. With `of_notices` it starts from all that it hears,
// and the query may name an `endpoint` too.
LinkChoice choose_links(const Scenario& scenario, EndpointId endpoint, std::string_view query,
                        bool of_notices);

}  // namespace skein
