#pragma once
#include <cstdlib>
// Only for timing each change by itself.
#define KNOB(name, usual) ([] { static const int value = getenv(#name) ? atoi(getenv(#name)) : (usual); return value; }())
