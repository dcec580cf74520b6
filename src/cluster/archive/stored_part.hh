#pragma once

#include "cluster/store/store.hh"
#include "results/merge/part_source.hh"

// The first `bytes` of a part, read where the store has them. Each function throws StoreError if that copy is
// missing or damaged.
namespace skein {

// Reading a large one leaves its index in the store.
PartSource part_in_store(Store& store, const ObjectKey& key, uint64_t bytes);

// What it takes to explain one packet: the part's outline, and that packet's records. They are a part
// themselves, after 8 bytes that say how much of the whole is intact. By the index, it reads only the blocks
// that may have the packet.
std::string excerpt_of_part(Store& store, const ObjectKey& key, uint64_t bytes, PacketId packet);

}  // namespace skein
