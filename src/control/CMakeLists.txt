voxcast_add_module(control PUBLIC voxcast_cluster nlohmann_json::nlohmann_json
                   PRIVATE fmt::fmt OpenSSL::Crypto)
