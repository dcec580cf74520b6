#pragma once

#include <optional>
#include <string>
#include <string_view>

// Which of TCP's algorithms this machine lets an endpoint have: see journal/congestion-control.md.
namespace skein {

// For an endpoint that names none: CUBIC if this machine allows it, and otherwise the machine's own.
std::string default_congestion_control();

// Gives the calling thread's network namespace the algorithm `named`, or with none the default, and returns
// the one that it then has. Throws, with the remedy, if the kernel refuses one that is named.
std::string choose_congestion_control(std::string_view endpoint, const std::string& named);

// That refusal ahead of time, if the algorithm is loaded and not allowed. One that is not loaded may yet be.
std::optional<std::string> foresee_refusal(std::string_view endpoint, const std::string& named);

}  // namespace skein
