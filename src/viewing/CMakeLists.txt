find_package(SQLite3 REQUIRED)
voxcast_add_module(viewing PUBLIC voxcast_cluster voxcast_protocol nlohmann_json::nlohmann_json
                   PRIVATE voxcast_runtime SQLite::SQLite3 fmt::fmt)
