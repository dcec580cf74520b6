cmake_minimum_required(VERSION 3.25)
project(skein VERSION 0.6.1 LANGUAGES CXX)

include(cmake/settings.cmake)
include(cmake/libraries.cmake)
include(cmake/targets.cmake)

# One library for each folder. A folder may depend only on those listed before it, and a group's folders stay
# together, so no include runs upward between groups.
foreach(folder IN ITEMS
    base
    model/orbit model/scenario model/bucket model/topology model/routing model/handover model/timeline model/link
    model/traffic model/users model/placement
    record
    apps/image apps/sandbox apps/launcher apps/api
    dataplane/packet dataplane/frame dataplane/scheduler dataplane/exchange dataplane/peers dataplane/queue
    dataplane/cell dataplane/keepers dataplane/front dataplane/engine dataplane/access dataplane/io dataplane/edge
    results/verdict results/merge results/report results/replay
    cluster/transport cluster/store cluster/clock cluster/membership cluster/agreement cluster/mesh cluster/capacity
    cluster/archive cluster/protocol cluster/run cluster/host
    tools/client tools/sweep tools/view tools/cli)
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(tests/sim)

include(cmake/packaging.cmake)
