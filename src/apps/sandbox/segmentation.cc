#include "apps/sandbox/segmentation.hh"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "base/file_descriptor.hh"

namespace skein {
namespace {

constexpr uint32_t kMostFeatures = 256, kFeaturesInBlock = 32;  // The kernel has 64.

// These are ethtool_gstrings and ethtool_sfeatures, with room for their arrays.
struct FeatureNames {
  uint32_t command = ETHTOOL_GSTRINGS, set = ETH_SS_FEATURES, count = 0;
  std::array<std::array<char, ETH_GSTRING_LEN>, kMostFeatures> names{};
};
struct FeatureChanges {
  uint32_t command = ETHTOOL_SFEATURES, block_count = 0;
  std::array<ethtool_set_features_block, kMostFeatures / kFeaturesInBlock> blocks{};
};

// Generic segmentation is the kernel's own.
bool is_unwanted(std::string_view feature) {
  if (feature == "tx-generic-segmentation") return false;
  return feature.ends_with("-segmentation") || feature.starts_with("tx-gso-") ||
         feature == "tx-checksum-sctp";
}

}  // namespace

// Features have fixed names, but their numbers differ between kernels.
void turn_off_segmentation_offload(int interface) {
  constexpr std::string_view kAttempt = "turn off segmentation offload";
  const FileDescriptor any_socket{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), kAttempt};
  ifreq request{.ifr_ifru{.ifru_ivalue = interface}};
  check_call(ioctl(any_socket.get(), SIOCGIFNAME, &request), kAttempt);
  const auto ask = [&](void* command) {
    request.ifr_data = static_cast<char*>(command);
    check_call(ioctl(any_socket.get(), SIOCETHTOOL, &request), kAttempt);
  };
  FeatureNames features;
  ask(&features);
  FeatureChanges changes{.block_count = (features.count + kFeaturesInBlock - 1) / kFeaturesInBlock};
  for (uint32_t number = 0; number < features.count; ++number) {
    if (is_unwanted(features.names.at(number).data()))
      changes.blocks[number / kFeaturesInBlock].valid |= 1U << number % kFeaturesInBlock;
  }
  ask(&changes);
}

}  // namespace skein
