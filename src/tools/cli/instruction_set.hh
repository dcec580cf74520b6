#pragma once

namespace skein {

// Keeps this process's vector code to the instruction set that SKEIN_INSTRUCTION_SET names, if it names one.
// Throws InputError if the processor lacks it. Call it before any thread starts.
//
// So one machine can test and time the code that older processors run. It is unset by default, since that
// takes the best set. Set it after a change to vector code: journal/tests-for-speed-work.md.
void choose_instruction_set();

}  // namespace skein
