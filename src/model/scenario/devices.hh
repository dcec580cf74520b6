#pragma once

#include <map>

#include "model/scenario/scenario.hh"

namespace skein {

// Where a program can run: on an endpoint, or on one of its devices.
struct DevicePlace {
  uint32_t endpoint = 0;
  uint32_t device = 0;  // As in App.
};

// By name. A device is ENDPOINT.DEVICE, and also plain DEVICE if nothing else has that name.
std::map<std::string, DevicePlace> devices_by_name(const Scenario& scenario);

// ENDPOINT, or ENDPOINT.DEVICE.
std::string name_of(const Scenario& scenario, DevicePlace place);

}  // namespace skein
