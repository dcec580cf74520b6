#pragma once

#include <string>

#include "apps/sandbox/spec.hh"

// What programs compare to learn whether they are on one machine.
namespace skein {

// These two differ between a run's stations, whichever hosts have them, and are the same in every run.
// 02:00, and then the IPv4 address.
HardwareAddress hardware_address_of(const StationSpec& station);
// As /etc/machine-id has it.
std::string machine_id_of(const StationSpec& station);

// As /proc/sys/kernel/random/boot_id has it. It is new in every run, since process numbers start again.
std::string new_boot_id();

}  // namespace skein
