#pragma once

#include <stdexcept>

namespace skein {

// The other end is unreachable, gone, too slow or talking nonsense. The connection is of no further use.
class WireError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The other end is there, and said no: wrong credentials, another version, or a reason of its own.
class Refused : public WireError {
 public:
  using WireError::WireError;
};

// The other machine is there, and has no program at that port.
class NobodyListens : public WireError {
 public:
  using WireError::WireError;
};

// The other machine took the call, and its program said nothing in time.
class Unanswered : public WireError {
 public:
  using WireError::WireError;
};

}  // namespace skein
