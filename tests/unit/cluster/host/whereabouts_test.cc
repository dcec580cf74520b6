#include "cluster/host/whereabouts.hh"

#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include "base/errors.hh"
#include "base/temporary_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

class UnitsFolder : public testing::Test {
 protected:
  UnitsFolder() {
    fs::permissions(root_.path(), fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add);
    fs::create_directories(unit_.data / "h0/store");
  }

  void give_unit_a_cluster(uint16_t port) {
    create_cluster(unit_.cluster_file, {{.name = "h0", .address = "192.0.2.1", .port = port, .data = "h0"}});
    fs::permissions(unit_.cluster_file, fs::perms::group_read | fs::perms::others_read,
                    fs::perm_options::add);
  }

  // Root can look into any folder, so it looks as nobody.
  bool is_refused(bool can_look, const std::string& address = "192.0.2.1") const {
    constexpr uid_t kNobody = 65534;
    fs::permissions(unit_.data, can_look ? fs::perms::all : fs::perms::none);
    ::setfsuid(kNobody);
    bool refused = false;
    try {
      refuse_twin({.name = "h0", .address = address, .port = 7420, .data = root_.path() / "h0"}, "", unit_);
    } catch (const InputError&) {
      refused = true;
    }
    ::setfsuid(::geteuid());
    return refused;
  }

  const TemporaryFolder root_{"/tmp"};
  const UnitPaths unit_{root_.path() / "cluster.toml", root_.path() / "data"};
};

TEST_F(UnitsFolder, BarsTheUnitsOwnHost) {
  give_unit_a_cluster(7420);
  EXPECT_TRUE(is_refused(true));
  EXPECT_TRUE(is_refused(false));
  EXPECT_TRUE(is_refused(false, "127.0.0.1"));
}

TEST_F(UnitsFolder, BarsNoNamesakeAtAnotherPort) {
  give_unit_a_cluster(7500);
  EXPECT_FALSE(is_refused(true));
  EXPECT_FALSE(is_refused(false));
}

TEST_F(UnitsFolder, WithNoClusterFileOnlyAStoreInSightBarsAHost) {
  EXPECT_TRUE(is_refused(true));
  EXPECT_FALSE(is_refused(false));
  EXPECT_FALSE(is_refused(true, "127.0.0.1"));
}

}  // namespace
}  // namespace skein
