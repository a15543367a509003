pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
voxcast_add_module(
  node
  PUBLIC voxcast_config voxcast_cluster voxcast_security voxcast_transport voxcast_rig
         voxcast_archive voxcast_viewing nlohmann_json::nlohmann_json
  PRIVATE voxcast_encoder voxcast_relay voxcast_formats fmt::fmt spdlog::spdlog OpenSSL::Crypto
          PkgConfig::prometheus TBB::tbb)
set_source_files_properties(node_process.cpp PROPERTIES COMPILE_DEFINITIONS
                            VOXCAST_VERSION="${PROJECT_VERSION}")
