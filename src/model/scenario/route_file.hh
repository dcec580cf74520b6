#pragma once

#include <filesystem>
#include <optional>

#include "base/input_file.hh"
#include "model/scenario/routing_settings.hh"

// All of these throw InputError.
namespace skein {

RouteFile read_weights_file(InputFile& file);
// A table, or what join_forwarding_state() gives.
RouteFile read_next_hops_file(InputFile& file);

// If `path` is one of Hypatia's fstate_TIME.txt, or a folder, those files in order of time as one text. Each
// follows a line that has its name.
std::optional<std::string> join_forwarding_state(const std::filesystem::path& path, size_t most_bytes);

std::string state_file_name(Nanos time);

// As in LinkWeight and NextHop. An empty text gives the usual one.
float weight_from(std::string_view text);
float share_from(std::string_view text);

}  // namespace skein
