#pragma once

#include <string>
#include <vector>

namespace skein {

// The first thousand or so words that bash makes of one such as "send_{reno,cubic}" or "in_{01..10..3}". Some
// may come twice. A word with no such braces stands for itself.
std::vector<std::string> expand_braces(const std::string& word);

}  // namespace skein
