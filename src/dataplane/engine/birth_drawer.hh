#pragma once

#include "dataplane/engine/ledger.hh"
#include "model/traffic/birth_supply.hh"

namespace skein {

// One thread's means of drawing births.
class BirthDrawer {
 public:
  BirthDrawer(Timeline& timeline, BirthSupply& births, Ledger& ledger)
      : births_(births), ledger_(ledger), cursor_(timeline), scratch_(births.make_scratch()) {}

  // One short piece. False if there is none to do now.
  bool draw() {
    const uint64_t waits = cursor_.waits();
    const bool drew = births_.work(cursor_, scratch_);
    if (cursor_.waits() != waits) ledger_.count_births_wait();
    return drew;
  }
  // Some worker has passed `time`, so no birth before it is left to draw.
  void move_to(RunTime time) { cursor_.move_to(time); }

 private:
  BirthSupply& births_;
  Ledger& ledger_;
  EpochCursor cursor_;
  GeneratorScratch scratch_;
};

}  // namespace skein
