find_package(LibLZMA REQUIRED)
voxcast_add_module(
  scenario
  PUBLIC voxcast_archive voxcast_audio voxcast_client voxcast_codec voxcast_scene voxcast_cluster
         voxcast_timing
  PRIVATE voxcast_encoder voxcast_runtime fmt::fmt LibLZMA::LibLZMA nlohmann_json::nlohmann_json TBB::tbb
          tomlplusplus::tomlplusplus PkgConfig::hwy PkgConfig::hwy_contrib
  TEST voxcast_runtime fmt::fmt nlohmann_json::nlohmann_json)
