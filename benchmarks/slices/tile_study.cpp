#include <cmath>
#include <numeric>

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include "../codec/measurement.h"
#include "codec/frame_decoder.h"
#include "harness/scenario/quality/capture_reference.h"
#include "runtime/cpu_time.h"
#include "studies.h"
#include "tile_compositor.h"

namespace voxcast {

using namespace codec;

namespace {

constexpr int coded_frame_count = 4;
constexpr double seam_width_m = 0.016;

struct SurfaceError {
  double distance_mm = 0, luma_db = 0;
};

// Compares points with the frame's voxels where is_measured holds, in the worse direction.
SurfaceError measure_error(const Show& show, const PointCloud& points,
                           const std::function<bool(const VoxelCoordinates&)>& is_measured) {
  const PointCloud reference = show.get_points();
  const auto compare_clouds = [&](const PointCloud& from, const PointCloud& to) {
    PointCloud queries;
    std::ranges::copy_if(from, std::back_inserter(queries),
                         [&](const Point& point) { return is_measured(show.to_voxel(point)); });
    queries = select_queries(queries, 50'000);
    const PointIndex index(to);
    double distance = 0, luma = 0;
    for (const Point& query : queries) {
      const NearestPoint nearest = index.find_nearest(query);
      distance += std::min(nearest.squared_distance, 0.064F * 0.064F);
      luma += std::pow(compute_luma(query.color) - compute_luma(to[nearest.index].color), 2);
    }
    return SurfaceError{1000 * std::sqrt(distance / queries.size()),
                        to_luma_psnr_db(luma / queries.size())};
  };
  const SurfaceError forward = compare_clouds(reference, points),
                     backward = compare_clouds(points, reference);
  return {std::max(forward.distance_mm, backward.distance_mm),
          std::min(forward.luma_db, backward.luma_db)};
}

// Tells whether a voxel is within seam_width_m of a face of one of boxes.
struct SeamTest {
  bool operator()(const VoxelCoordinates& voxel) const {
    const auto width = static_cast<int>(std::lround(seam_width_m / show.get_grid().voxel_size));
    return std::ranges::none_of(boxes, [&](const PlannedBox& box) {
      return contains_voxel(enlarge_box(box.box, -width), voxel);
    });
  }
  const Show& show;
  std::span<const PlannedBox> boxes;
};

// Returns the center of the seam's densest part, seen from the audience.
StagePosition find_seam(const Show& show, const SeamTest& is_at_seam) {
  std::map<VoxelCoordinates, int> counts;
  const int level = show.get_cell_level() + 2;
  for (const Voxel& voxel : show.get_voxels()) {
    if (is_at_seam({voxel.x, voxel.y, voxel.z}))
      ++counts[{voxel.x >> level, voxel.y >> level, voxel.z >> level}];
  }
  if (counts.empty()) return show.locate_heads()[0];
  VoxelCoordinates center =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
  for (int& coordinate : center) coordinate = (2 * coordinate + 1) << (level - 1);
  return show.to_stage(center);
}

// The rung whose exact geometry is depth levels below the cells, upsampled to 4 mm.
void decode_slice(const CodedTile& tile, const CodedSlice& slice, int depth, TileDecoder& decoder,
                  PointCloud& points) {
  const int layer = tile.find_track(depth);
  const int level = std::min<int>(tile.ladder[layer].role.node_level, tile.trunk_level);
  decoder.decode_slice(
      slice, layer,
      std::min(level - (tile.header.cell_level - 4), tile.get_max_upsampling_depth(layer)), points);
}

PointCloud decode_tile(const CodedTile& tile, int depth) {
  TileDecoder decoder(tile);
  PointCloud points;
  for (const CodedSlice& slice : tile.slices) decode_slice(tile, slice, depth, decoder, points);
  return points;
}

double count_bytes(const CodedTile& tile, int depth) {
  double size = get_trunk_costs(tile)[0];
  for (const CodedSlice& slice : tile.slices) {
    for (const FrameUnit& unit : tile.list_units(slice, tile.find_track(depth), Form::Delta))
      size += unit.payload_size + unit_header_size;
  }
  return size;
}

// What a rig sends to the encoder of box.
RigImage select_samples(const Show& show, const RigImage& image, const VoxelBox& box) {
  PointCloud points;
  unproject_rig_image(image, points);
  RigImage selected{image.calibration};
  std::size_t index = 0;
  for (const PixelRun& run : image.runs) {
    for (int column = run.first_column; column < run.first_column + run.pixel_count;
         ++column, ++index) {
      if (contains_voxel(box, show.to_voxel(points[index])))
        selected.append_sample(column, run.row, image.depths[index], image.colors[index]);
    }
  }
  return selected;
}

struct Margin {
  const char* name;
  double width_m;  // Of the surroundings that the trunk holds.
};

// One machine's fusion and encoding.
class TileMachine {
 public:
  TileMachine(const Show& show, const VoxelBox& box, const Margin& margin, double cell_share)
      : box(box),
        margin_(static_cast<int>(std::lround(margin.width_m / show.get_grid().voxel_size))),
        fuser_({show.get_options().scene.volume_m, show.get_grid().voxel_size}),
        encoder_({}, show, get_tile_cap(cell_share)) {}

  void encode_frame(const Show& show) {
    constexpr int fusion_margin = 6;
    std::vector<RigImage> images;
    for (const RigImage& image : show.get_images())
      images.push_back(select_samples(show, image, enlarge_box(box, margin_ + fusion_margin)));
    Duration start_time = get_thread_cpu_time();
    const FusedFrame frame = fuser_.fuse_images(images);
    Duration cpu_time = get_thread_cpu_time() - start_time;
    sample_count = frame.sample_count;
    const std::vector<Voxel> voxels = select_voxels(
        show.is_generated() ? frame.voxels : show.get_voxels(), enlarge_box(box, margin_));
    const std::vector<PlannedBox> slices = encoder_.plan_slices(voxels, box);
    start_time = get_thread_cpu_time();
    tile = encoder_.encode_frame(voxels, show.get_grid(), slices);
    cpu_time += get_thread_cpu_time() - start_time;
    cpu_ms = 1000 * to_seconds(cpu_time);
  }

  VoxelBox box;
  CodedTile tile;
  double cpu_ms = 0, sample_count = 0;

 private:
  int margin_;
  FrameFuser fuser_;
  DesignEncoder encoder_;
};

using Machines = std::vector<std::unique_ptr<TileMachine>>;

// base_points shows wherever no tile of machines does.
PointCloud compose_tiles(const Show& show, std::span<const TileMachine* const> machines, int depth,
                         const PointCloud& base_points = {}) {
  std::vector<VoxelBox> boxes;
  for (const TileMachine* machine : machines) boxes.push_back(machine->box);
  const TileCompositor compositor(boxes);
  PointCloud points;
  for (int source = TileCompositor::base_layer; source < std::ssize(machines); ++source) {
    std::ranges::copy_if(
        source == TileCompositor::base_layer ? base_points
                                             : decode_tile(machines[source]->tile, depth),
        std::back_inserter(points),
        [&](const Point& point) { return compositor.find_source(show.to_voxel(point)) == source; });
  }
  return points;
}

struct Tiling {
  std::vector<const TileMachine*> list_machines() const {
    std::vector<const TileMachine*> pointers;
    for (const auto& machine : machines) pointers.push_back(machine.get());
    return pointers;
  }
  double sum_values(const std::function<double(const TileMachine&)>& get_value) const {
    double sum = 0;
    for (const auto& machine : machines) sum += get_value(*machine);
    return sum;
  }

  std::string name;
  std::vector<PlannedBox> boxes;
  Machines machines;
};

Tiling make_tiling(const Show& show, const char* cuts, const std::vector<PlannedBox>& boxes,
                   const Margin& margin) {
  Tiling tiling{fmt::format("{}, {}", cuts, margin.name), boxes};
  const double cell_count = list_nodes(show.get_voxels(), show.get_cell_level()).size();
  for (const PlannedBox& box : boxes)
    tiling.machines.push_back(
        std::make_unique<TileMachine>(show, box.box, margin, box.cell_count / cell_count));
  return tiling;
}

std::string describe_tiling(const Show& show, const Tiling& tiling, const TileMachine& whole,
                            int index) {
  const SeamTest is_at_seam{show, tiling.boxes};
  double max_cpu_ms = 0;
  for (const auto& machine : tiling.machines) max_cpu_ms = std::max(max_cpu_ms, machine->cpu_ms);
  const double cpu_ms = tiling.sum_values(&TileMachine::cpu_ms);
  const double seam_count = std::ranges::count_if(show.get_voxels(), [&](const Voxel& voxel) {
    return is_at_seam({voxel.x, voxel.y, voxel.z});
  });
  std::string row = fmt::format(
      "| {}. {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |", index, tiling.name,
      tiling.boxes.size(), 100 * seam_count / show.get_voxels().size(),
      show.is_generated() ? tiling.sum_values(&TileMachine::sample_count) / whole.sample_count : 1,
      cpu_ms / whole.cpu_ms, max_cpu_ms * tiling.boxes.size() / cpu_ms);
  for (const int depth : {1, 2}) {
    const PointCloud points = compose_tiles(show, tiling.list_machines(), depth),
                     untiled = decode_tile(whole.tile, depth);
    const auto is_anywhere = [](const VoxelCoordinates&) { return true; };
    const SurfaceError error = measure_error(show, points, is_anywhere),
                       untiled_error = measure_error(show, untiled, is_anywhere);
    const double size = tiling.sum_values(
        [&](const TileMachine& machine) { return count_bytes(machine.tile, depth); });
    row += fmt::format(" {:.2f}; {:.2f}, {:+.2f}; {:.2f} |", size / count_bytes(whole.tile, depth),
                       error.distance_mm / untiled_error.distance_mm,
                       error.luma_db - untiled_error.luma_db,
                       measure_error(show, points, is_at_seam).distance_mm /
                           measure_error(show, untiled, is_at_seam).distance_mm);
    show.save_picture(fmt::format("tiles_{}_{}", index, depth), points, find_seam(show, is_at_seam),
                      0.35F);
  }
  return row;
}

// The base layer of an encoder that gets subsampled images, upsampled by up to depth levels.
std::pair<PointCloud, EncodedLayer> encode_base_layer(const Show& show, double voxel_size_m,
                                                      int depth) {
  FusedFrame frame{show.get_grid(), show.get_voxels()};
  if (show.is_generated())
    frame = FrameFuser({show.get_options().scene.volume_m, voxel_size_m})
                .subsample_images(show.get_images());
  const int cell_level = std::max(static_cast<int>(std::log2(0.07 / voxel_size_m)), 4);
  const FrameLayers layers =
      get_or_throw(FrameEncoder({.base_layer_target_fraction = 0.5, .cell_level = cell_level})
                       .encode(frame.voxels, frame.grid, {.layer_limit = 1}));
  // A subsample is too sparse for the encoder to allow upsampling, so this drives the decoder
  // itself.
  CodedTile tile{.ladder = {{.role = layers[0]->role}},
                 .trunk_units = make_frame_units(layers, Form::Key).units};
  ByteReader reader(tile.trunk_units[0].payload.subspan(sizeof(std::uint32_t)));
  tile.header = read_frame_header(reader);
  PointCloud points;
  if (layers[0]->role.node_level == cell_level) {
    TileDecoder(tile).decode_slice({}, 0, depth, points);
  } else {
    throw_on_error(FrameDecoder().decode(make_frame_units(layers, Form::Key), points));
  }
  return {points, *layers[0]};
}

void compare_failures(const Show& show, const Tiling& tiling, const Tiling& other) {
  const PointCloud base_points = encode_base_layer(show, show.get_grid().voxel_size, 2).first;
  const std::vector<const TileMachine*> all = tiling.list_machines();
  std::vector<const TileMachine*> alternate, mixed;
  for (std::size_t index = 0; index < all.size(); index += 2) alternate.push_back(all[index]);
  mixed = alternate;
  for (const TileMachine* machine : other.list_machines()) mixed.push_back(machine);
  const SeamTest is_at_seam{show, tiling.boxes};
  fmt::print("| Tiles that arrive | Points | Error, mm | At the cuts |\n");
  for (const auto& [name, machines] :
       {std::pair("all", all), {"none", {}}, {"alternate", alternate}, {"two_plans", mixed}}) {
    const PointCloud points = compose_tiles(show, machines, 2, base_points);
    fmt::print("| {} | {} | {:.2f} | {:.2f} |\n", name, points.size(),
               measure_error(show, points, [](const auto&) { return true; }).distance_mm,
               measure_error(show, points, is_at_seam).distance_mm);
    show.save_picture(fmt::format("failure_{}", name), points, find_seam(show, is_at_seam), 0.35F);
  }
}

}  // namespace

void compare_tiles(Show& show, int tile_count) {
  show.advance_frame();
  constexpr Margin margins[] = {
      {"no margin", 0}, {"32 mm of context", 0.032}, {"64 mm of context", 0.064}};
  std::vector<Tiling> tilings;
  for (const Margin& margin : margins)
    tilings.push_back(make_tiling(show, "Gaps", plan_tiles(show, tile_count), margin));
  for (const Margin& margin : margins)
    tilings.push_back(make_tiling(show, "Equal", plan_tiles(show, tile_count, 0), margin));
  TileMachine whole(show, {}, margins[0], 1);
  std::vector<TileMachine*> machines = {&whole};
  for (const Tiling& tiling : tilings) {
    for (const auto& machine : tiling.machines) machines.push_back(machine.get());
  }
  // The plan is 1 to coded_frame_count frames old.
  for (int frame = 0; frame < coded_frame_count; ++frame) {
    show.advance_frame();
    tbb::parallel_for(std::size_t{0}, machines.size(),
                      [&](std::size_t index) { machines[index]->encode_frame(show); });
  }
  fmt::print(
      "{} voxels; untiled: {:.0f} ms, {:.1f} and {:.1f} KB. Ratios to that; for each rung: bytes; "
      "error, luma in dB; seam error.\n"
      "| Tiling | Tiles | Voxels at seams, % | Samples | CPU | Max/mean | 32 mm rung | 16 mm rung "
      "|\n",
      show.get_voxels().size(), whole.cpu_ms, count_bytes(whole.tile, 1) / 1000,
      count_bytes(whole.tile, 2) / 1000);
  std::vector<std::string> rows(tilings.size());
  tbb::parallel_for(0, static_cast<int>(tilings.size()), [&](int index) {
    rows[index] = describe_tiling(show, tilings[index], whole, index);
  });
  fmt::print("{}\n", fmt::join(rows, "\n"));
  compare_failures(show, tilings[5], tilings[2]);
}

void compare_seams(Show& show) {
  show.advance_frame();
  const int cell_level = show.get_cell_level();
  const std::vector<PlannedBox> slices = DesignEncoder({}, show).plan_slices(show.get_voxels());
  const SeamTest is_at_seam{show, slices};
  const auto encode_tile = [&](int trunk_depth, std::span<const PlannedBox> boxes) {
    return TileEncoder({cell_level, trunk_depth})
        .encode_frame(show.get_voxels(), show.get_grid(), boxes);
  };
  const CodedTile whole = encode_tile(1, std::vector<PlannedBox>(1));
  fmt::print(
      "{} slices. Against one slice, for each rung: bytes; seam error, luma in dB.\n"
      "| Trunk depth | 32 mm | 16 mm | 8 mm | Neighbors at 32 and 4 mm: seam error against one "
      "slice at 32 mm |\n",
      slices.size());
  for (const int trunk_depth : {0, 1, 2}) {
    const CodedTile tile = encode_tile(trunk_depth, slices);
    fmt::print("| {} |", trunk_depth);
    for (int depth = 1; depth <= 3; ++depth) {
      if (depth < trunk_depth) {
        fmt::print(" |");
        continue;
      }
      const PointCloud points = decode_tile(tile, depth);
      const SurfaceError error = measure_error(show, points, is_at_seam),
                         whole_error = measure_error(show, decode_tile(whole, depth), is_at_seam);
      fmt::print(" {:.2f}; {:.2f}, {:+.1f} |", count_bytes(tile, depth) / count_bytes(whole, depth),
                 error.distance_mm / whole_error.distance_mm, error.luma_db - whole_error.luma_db);
      show.save_picture(fmt::format("seams_{}_{}", trunk_depth, depth), points,
                        show.locate_heads()[0], 0.5F);
    }
    TileDecoder decoder(tile);
    PointCloud points;
    for (const CodedSlice& slice : tile.slices)
      decode_slice(tile, slice, slice.plan.id % 2 == 0 ? 4 : std::max(trunk_depth, 1), decoder,
                   points);
    fmt::print(" {:.2f} |\n",
               measure_error(show, points, is_at_seam).distance_mm /
                   measure_error(show, decode_tile(whole, 1), is_at_seam).distance_mm);
    show.save_picture(fmt::format("seams_{}_mixed", trunk_depth), points, show.locate_heads()[0],
                      0.5F);
  }
}

void compare_base_layers(Show& show) {
  if (!show.is_generated()) throw std::runtime_error("the base study needs a generated scene");
  show.advance_frame();
  LabeledSamples samples;
  for (int rig = 0; rig < show.get_options().scene.rig_count; ++rig)
    samples.add_image(show.get_generator().render_labeled_image(rig, show.get_time_s()),
                      show.get_options().scene.volume_m);
  const CaptureReference reference(std::move(samples), 20'000);
  const FrameLayers layers = get_or_throw(
      FrameEncoder({.base_layer_target_fraction = 0.5, .cell_level = show.get_cell_level()})
          .encode(show.get_voxels(), show.get_grid(), {.layer_limit = 1}));
  PointCloud points;
  throw_on_error(FrameDecoder().decode(make_frame_units(layers, Form::Key), points));
  fmt::print(
      "From the fused frame: {} nodes of {:.0f} mm in {} bytes; upsampled {} times: {:.1f} mm.\n",
      layers[0]->slices[0].point_count, 1000 * layers[0]->voxel_size,
      layers[0]->slices[0].key_payload.size(), layers[0]->role.upsampling_depth,
      reference.measure_quality(points).geometry_error_mm);
  fmt::print(
      "From a subsample.\n| Cell, mm | Coded nodes, mm | Nodes | Bytes | Error in mm, luma in dB | "
      "Upsampled once | Twice |\n");
  for (const double cell_size_m : {0.064, 0.080, 0.096, 0.112, 0.128}) {
    for (const int depth : {0, 1, 2}) {
      const auto [decoded, layer] = encode_base_layer(show, cell_size_m / 16, depth);
      if (depth == 0)
        fmt::print("| {:.0f} | {:.0f} | {} | {} |", 1000 * cell_size_m, 1000 * layer.voxel_size,
                   layer.slices[0].point_count, layer.slices[0].key_payload.size());
      const FrameQuality quality = reference.measure_quality(decoded);
      fmt::print(" {:.1f}, {:.1f} |", quality.geometry_error_mm, quality.luma_psnr_db);
    }
    fmt::print("\n");
  }
}

}  // namespace voxcast
