#pragma once

#include "model/scenario/reading.hh"

// A file may override its own settings, but not undo what --set, an arm or --vary gave.
namespace skein {

// Notes that the file leaves `setting` no effect, as the message `about` tells. Returns whether it was given
// by itself, and so is to be refused. One that a variable fills is judged with that variable's other uses.
[[nodiscard]] bool note_undone(Reading& reading, const toml::node& setting, const std::string& about);
[[nodiscard]] bool note_undone(Reading& reading, const Section& section, std::string_view key,
                               std::string_view problem);
// Refuses a variable that was given so, if it goes only to settings that have been noted.
void require_uses_of_variables(Reading& reading);

}  // namespace skein
