# Everything outside native/ and watch/ also compiles to WebAssembly.
voxcast_add_module(client PUBLIC voxcast_delivery voxcast_protocol voxcast_timeshift
                   PRIVATE voxcast_audio voxcast_formats voxcast_transport Boost::headers fmt::fmt
                           nlohmann_json::nlohmann_json)
