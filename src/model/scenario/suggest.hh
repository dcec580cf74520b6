#pragma once

#include <span>
#include <string>
#include <string_view>

namespace skein {

// Changes ASCII letters only.
std::string lower_case(std::string_view text);
// The same for texts that differ only in the case of their letters, in any script.
std::string caseless(std::string_view utf8);

// "did you mean X?" if one of `choices` is close to `word`, else "choose from A, B, C".
std::string suggest(std::string_view word, std::span<const std::string_view> choices);

}  // namespace skein
