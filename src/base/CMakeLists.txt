skein_library(base Threads::Threads fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json pugixml::pugixml
              Boost::headers)
