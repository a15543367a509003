#include <algorithm>
#include <array>
#include <memory>
#include <numeric>
#include <tuple>
#include <utility>
#include <vector>

#include "codec/decoder/part_writer.h"
#include "codec/decoder/slice_writer.h"
#include "codec/decoder/stream_decoder.h"
#include "codec/decoder/version_decoder.h"
#include "codec/frame_decoder.h"

namespace voxcast::codec {
namespace {

// Decodes the trunks of a frame's streams in one parallel pass, and all their slices in a second.
class SlicedDecoder : public VersionDecoder {
 public:
  Status decode(const FrameUnits& frame, std::span<Point>& output,
                const Executor& executor) override {
    VOXCAST_RETURN_IF_ERROR(decode_trunks(frame, output.size(), executor));
    writer_.start_frame(plan_, point_budget_, output);
    VOXCAST_RETURN_IF_ERROR(decode_slices(executor));
    const Result<std::size_t> point_count = writer_.finish_frame();
    VOXCAST_RETURN_IF_ERROR(point_count);
    std::span<Point> remaining = output.subspan(*point_count);
    for (StreamDecoder* stream : streams_)
      VOXCAST_RETURN_IF_ERROR(stream->decode_isolated_voxels(remaining));
    commit_streams();
    output = remaining;
    return {};
  }

  Status decode_part(const FrameUnits& frame, FramePart part, DecodedPart& output) override {
    if (part.count == 1) return VersionDecoder::decode_part(frame, part, output);
    VOXCAST_RETURN_IF_ERROR(decode_trunks(frame, get_max_point_count(frame), {}));
    assign_parts(part.count);
    PartWriter writer(plan_, point_budget_, part, output);
    for (int index = 0; index < plan_.get_slice_count(); ++index) {
      if (tasks_[index].part_index == part.index)
        VOXCAST_RETURN_IF_ERROR(decode_slice(index, slice_decoders_[0], writer, {}));
    }
    if (part.index == 0) {
      const std::span<Point> points = writer.reserve_isolated_voxels(plan_.count_isolated_points());
      std::span<Point> remaining = points;
      for (StreamDecoder* stream : streams_)
        VOXCAST_RETURN_IF_ERROR(stream->decode_isolated_voxels(remaining));
      writer.add_isolated_voxels(points.size() - remaining.size());
    }
    VOXCAST_RETURN_IF_ERROR(writer.get_status());
    commit_streams();
    return {};
  }

 private:
  struct TileStream {
    StreamId stream_id = 0;
    std::unique_ptr<StreamDecoder> decoder;
  };
  struct SliceTask {
    StreamDecoder* stream = nullptr;
    int slice_index = 0;
    double cost = 0;
    bool has_delta_unit = false;
    int part_index = 0;
  };

  StreamDecoder& find_tile_decoder(StreamId stream_id) {
    const auto match = std::ranges::find(tiles_, stream_id, &TileStream::stream_id);
    if (match != tiles_.end()) return *match->decoder;
    return *tiles_.emplace_back(stream_id, std::make_unique<StreamDecoder>()).decoder;
  }

  // Orders the streams by precedence.
  Status start_streams(const FrameUnits& frame, std::size_t capacity) {
    release_tiles();
    streams_.clear();
    std::size_t trunk_point_count = 0;
    for (const FrameUnits& tile : frame.tiles) {
      if (!is_tile_displayed(tile)) continue;
      StreamDecoder& stream = *streams_.emplace_back(&find_tile_decoder(tile.frame_id.stream_id));
      VOXCAST_RETURN_IF_ERROR(stream.start_frame(tile, capacity));
      if (!stream.get_header().tile)
        return make_unit_error(ErrorCode::Corrupt, tile.units[0], "the stream is not a tile");
      trunk_point_count += tile.units[1].point_count;
      VOXCAST_RETURN_IF_ERROR(check_output_capacity(trunk_point_count / slot_count, capacity));
    }
    std::ranges::sort(streams_, {}, [](const StreamDecoder* stream) {
      return std::pair(~stream->get_header().tile.value_or(Tile()).plan_number,
                       stream->get_frame().frame_id.stream_id);
    });
    VOXCAST_RETURN_IF_ERROR(streams_.emplace_back(&stage_)->start_frame(frame, capacity));
    for (std::size_t index = 1; index < streams_.size(); ++index) {
      for (const StreamDecoder* tile : std::span(streams_).first(index))
        streams_[index]->get_hidden_boxes().add_tile(tile->get_header(),
                                                     streams_[index]->get_header().grid);
    }
    return {};
  }

  Status decode_trunks(const FrameUnits& frame, std::size_t capacity, const Executor& executor) {
    VOXCAST_RETURN_IF_ERROR(start_streams(frame, capacity));
    statuses_.assign(streams_.size(), {});
    are_tables_loaded_.fill(false);
    // Workers without a trunk wake up and load their tables meanwhile.
    const int stream_count = static_cast<int>(streams_.size());
    const bool has_slices = stream_count > 1 || stage_.has_slices();
    executor.process_items(
        has_slices ? std::max(stream_count, executor.thread_count) : 1,
        [&](int worker_index, int index) {
          prepare_slice_decoder(worker_index);
          if (index < stream_count)
            statuses_[index] = streams_[index]->decode_trunk(has_slices ? Executor() : executor);
        });
    for (const Status& status : statuses_) VOXCAST_RETURN_IF_ERROR(status);
    plan_slices(frame);
    point_budget_ = std::min<std::size_t>(frame.point_budget, get_max_point_count(frame));
    return {};
  }

  RegionDecoder& prepare_slice_decoder(int worker_index) {
    if (!std::exchange(are_tables_loaded_[worker_index], true))
      slice_decoders_[worker_index].load_recent_tables();
    return slice_decoders_[worker_index];
  }

  void plan_slices(const FrameUnits& frame) {
    plan_.clear_slices();
    tasks_.clear();
    for (StreamDecoder* stream : streams_) {
      const int first_index = plan_.get_slice_count();
      stream->plan_slices(plan_);
      for (int index = first_index; index < plan_.get_slice_count(); ++index)
        tasks_.push_back({stream, index - first_index});
      for (const FrameUnit& unit : stream->get_frame().units) {
        const std::size_t index = first_index + unit.slice_index;
        if (unit.slice_count == 1 || index >= tasks_.size()) continue;
        tasks_[index].cost += get_decode_cost(unit);
        tasks_[index].has_delta_unit |= unit.form == Form::Delta;
      }
    }
    plan_.choose_levels(frame.point_budget);
    order_.resize(tasks_.size());
    std::iota(order_.begin(), order_.end(), 0);
  }

  // Assigns slices to parts deterministically, since every part runs this by itself. A slice with a
  // delta form stays in the part that has its reference. The others go, in descending order of
  // cost, to the part with the least total cost.
  void assign_parts(int part_count) {
    for (int index = 0; index < plan_.get_slice_count(); ++index)
      tasks_[index].cost += cost_per_upsampled_point * plan_.estimate_point_count(index);
    std::ranges::sort(order_, std::greater(), [&](int index) {
      return std::tuple(tasks_[index].has_delta_unit, tasks_[index].cost, index);
    });
    std::array<double, max_decode_thread_count> costs{};
    for (const int index : order_) {
      SliceTask& task = tasks_[index];
      task.part_index =
          task.has_delta_unit
              ? task.stream->get_reference_part_index(task.slice_index)
              : static_cast<int>(std::min_element(costs.begin(), costs.begin() + part_count) -
                                 costs.begin());
      costs[task.part_index] += task.cost;
      task.stream->set_part_index(task.slice_index, task.part_index);
    }
  }

  // A thread decodes and writes one slice at a time, so that its levels stay in the cache.
  Status decode_slices(const Executor& executor) {
    // The slices with known output offsets start in descending order of cost, so that the threads
    // finish close together.
    std::ranges::sort(std::span(order_).first(writer_.count_allocated_slices()), std::greater(),
                      [&](int index) { return tasks_[index].cost; });
    statuses_.assign(tasks_.size(), {});
    executor.process_items(plan_.get_slice_count(), [&](int worker_index, int rank) {
      statuses_[order_[rank]] =
          decode_slice(order_[rank], prepare_slice_decoder(worker_index), writer_, executor);
    });
    for (const Status& status : statuses_) VOXCAST_RETURN_IF_ERROR(status);
    return {};
  }

  // Uses executor only if the frame has no other slice.
  Status decode_slice(int task_index, RegionDecoder& region, auto& writer,
                      const Executor& executor) {
    StreamDecoder& stream = *tasks_[task_index].stream;
    if (!stream.has_slices()) {
      write_region(stream.get_trunk(), task_index, writer,
                   tasks_.size() == 1 ? executor : Executor());
      return {};
    }
    VOXCAST_RETURN_IF_ERROR(stream.decode_slice(tasks_[task_index].slice_index, region));
    write_region(region, task_index, writer, {});
    return {};
  }

  void write_region(RegionDecoder& region, int task_index, auto& writer, const Executor& executor) {
    StreamDecoder& stream = *tasks_[task_index].stream;
    const bool is_cropped = stream.is_cropped(tasks_[task_index].slice_index);
    const HiddenBoxes& hidden_boxes = stream.get_hidden_boxes();
    NodeTree& tree = region.get_tree();
    const int coded_level = region.complete_colors(stream.get_frame().min_node_level);
    // The writer's limit applies only to the nodes that remain after cropping.
    std::size_t max_count = writer.get_max_point_count(task_index);
    if (is_cropped)
      max_count =
          hidden_boxes.count_visible_nodes(tree[coded_level], coded_level) > 0 ? point_budget_ : 0;
    const auto get_node_limit = [&](int level) {
      return std::min(max_count, std::size_t{tree[level].node_count} * max_upsampling_factor);
    };
    const int min_level = plan_.get_level(task_index);
    int level = coded_level;
    while (level > min_level && max_count > 0 &&
           region.upsample_level(level, get_node_limit(level)))
      --level;
    for (int index = level; is_cropped && index <= coded_level; ++index)
      hidden_boxes.remove_nodes(tree[index], index);
    writer.write_slice(task_index, tree, {coded_level, level}, stream.get_header().grid, executor);
  }

  void commit_streams() {
    reference_stream_ids_.clear();
    for (StreamDecoder* stream : streams_) {
      stream->commit_frame();
      if (stream != &stage_)
        reference_stream_ids_.push_back(stream->get_frame().frame_id.stream_id);
    }
  }

  // Keeps only the tiles of the reference frame.
  void release_tiles() {
    std::erase_if(tiles_, [&](const TileStream& tile) {
      return std::ranges::count(reference_stream_ids_, tile.stream_id) == 0;
    });
  }

  StreamDecoder stage_;
  std::vector<TileStream> tiles_;
  std::vector<StreamId> reference_stream_ids_;

  // The frame being decoded.
  std::vector<StreamDecoder*> streams_;
  std::vector<SliceTask> tasks_;  // The slices of all streams, in the order of their points.
  std::vector<int> order_;
  std::vector<Status> statuses_;
  UpsamplingPlan plan_;
  std::size_t point_budget_ = 0;
  std::array<RegionDecoder, max_decode_thread_count> slice_decoders_;  // By worker.
  std::array<bool, max_decode_thread_count> are_tables_loaded_{};      // By worker.
  SliceWriter writer_;
};

}  // namespace

std::unique_ptr<VersionDecoder> make_sliced_decoder() { return std::make_unique<SlicedDecoder>(); }

}  // namespace voxcast::codec
