#pragma once

#include "apps/sandbox/folder_rules.hh"

namespace skein {

using Unwatched = FolderRules;  // As RunPlan names it.

}  // namespace skein
