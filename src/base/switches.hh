#pragma once

#include <cstdlib>

// Temporary: a variant to be measured, chosen by the environment.
#define SWITCH(name, usual)                                                      \
  ([] {                                                                          \
    static const int value = std::getenv(name) ? std::atoi(std::getenv(name)) : usual; \
    return value;                                                                \
  }())
