#pragma once

#include "model/topology/network.hh"
#include "model/topology/sky_orders.hh"

// A controller's orders are a change like any other: they become known, and hold later. Endpoints are told of
// them meanwhile, and synthetic terminals time their long queues again.
namespace skein {

// How long before they hold they become known, if the answer has come by then.
Nanos lead_of_orders(const Network& network);

// Takes out the rows that cannot hold until synthetic terminals have sent the packets whose times are fixed.
SkyOrders take_orders_that_wait(const Network& network, SkyOrders& orders);

}  // namespace skein
