#pragma once

#include <functional>
#include <memory>

#include "model/topology/slot.hh"

namespace skein {

class ThreadPool;

// Gives Slot::whole_flows for a slot that has its routes, with the help of its builder's threads.
using ChooseWholeFlows = std::function<std::shared_ptr<const WholeFlows>(const Slot&, ThreadPool&)>;

}  // namespace skein
