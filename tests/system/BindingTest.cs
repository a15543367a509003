// Calls each method of the C# binding against a live stage "main". test_sdk.py runs it.
using System;
using System.IO;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using System.Threading;
using Voxcast;

static class BindingTest
{
    static Frame frame;

    static void AssertTrue(bool condition, [CallerLineNumber] int line = 0)
    {
        if (!condition) throw new Exception($"the condition on line {line} is false");
    }

    static T AssertThrows<T>(Action action) where T : Exception
    {
        try { action(); } catch (T exception) { return exception; }
        throw new Exception($"expected {typeof(T)}");
    }

    static void WaitUntil(Func<bool> condition, [CallerLineNumber] int line = 0)
    {
        for (long deadlineUs = Viewer.GetTimeUs() + 60000000; !condition(); Thread.Sleep(10))
            AssertTrue(Viewer.GetTimeUs() < deadlineUs, line);
    }

    static void CheckPlayback(Viewer viewer)
    {
        var samples = new float[960];
        WaitUntil(() => viewer.GetFrame(0, out frame) & viewer.PullAudio(0, samples) > 0 && samples.Last() != 0);
        AssertTrue(frame.PointCount > 0 && frame.AgeUs > 0 && frame.AgeUs <= 400000);
        AssertTrue(frame.VoxelSizeMeters > 0.001 && frame.VoxelSizeMeters < 0.1);

        byte[] vertices = null;
        viewer.CopyPoints(ref vertices);
        int lastIndex = frame.PointCount - 1;
        Point point = viewer.GetPoint(lastIndex);
        AssertTrue(point.Position.Y > 0 && point.Position.Y < 4);
        AssertTrue(point.Position.Z == BitConverter.ToSingle(vertices, lastIndex * Point.Size + 8));
        AssertTrue(point.Blue == vertices[lastIndex * Point.Size + 14]);
        AssertThrows<ArgumentOutOfRangeException>(() => viewer.GetPoint(lastIndex + 1));

        ViewerStatus status = default(ViewerStatus);
        WaitUntil(() => viewer.GetFrame(0, out frame) && (status = viewer.GetStatus()).State == ViewerState.Playing);
        AssertTrue(status.Stage == "main" && status.Relay.StartsWith("relay-") && status.DecodedFrameCount > 0);
        AssertTrue(status.Transport == Transport.WebSocket && viewer.GetRefusalCause() == "");
        Cue cue;
        AssertTrue(viewer.PollCue(out cue) && cue.Channel == "lights" && cue.Text == "grün" && !cue.IsReplaced);
        AssertTrue(cue.EndTimeUs - cue.CaptureTimeUs == 600000000 && cue.CaptureTimeUs < frame.CaptureTimeUs);
        AssertTrue(!viewer.PollCue(out cue));
        WaitUntil(() => viewer.ListStages().Any(stage => stage.Name == "main" && stage.State == StageState.Live));
    }

    static void CheckControls(Viewer viewer)
    {
        WaitUntil(() => viewer.GetFrame(0, out frame) && frame.LayerCount > 1 && frame.PointCount > 10000);
        viewer.SetDecodeThreadCount(uint.MaxValue);
        viewer.SetMaxPointCount(10000);
        WaitUntil(() => viewer.GetFrame(0, out frame) && frame.PointCount <= 10000);
        viewer.SetBandwidthLimit(0.05);
        WaitUntil(() => viewer.GetFrame(0, out frame) && frame.LayerCount == 1);

        var pose = new HeadPose
        {
            Position = StageVector.FromUnity(1, 2, -3), Forward = StageVector.FromUnity(0, 0, 1),
            FieldOfViewRadians = 2, PixelsPerRadian = 1000,
        };
        AssertTrue(pose.Position.X == 1 && pose.Position.Y == 2 && pose.Position.Z == 3);
        float x, y, z;
        pose.Position.ToUnity(out x, out y, out z);
        AssertTrue(x == 1 && y == 2 && z == -3);
        AssertTrue(viewer.SetHeadPose(pose));
        pose.PixelsPerRadian = float.NaN;
        AssertTrue(!viewer.SetHeadPose(pose));
        viewer.ClearHeadPose();

        AssertTrue(AssertThrows<VoxcastException>(() => viewer.Seek(TimelineOrigin.FromStart, -1)).Result == Result.InvalidArgument);
        AssertTrue(viewer.GetTimeline().IsLive && viewer.GetTimeline().CanRewind);
        viewer.SetPaused(true);
        WaitUntil(() => viewer.GetStatus().State == ViewerState.Paused && !viewer.GetTimeline().IsLive);
        viewer.Seek(TimelineOrigin.FromStart, 0);
        WaitUntil(() => viewer.GetTimeline().SeekCount == 2 && viewer.GetTimeline().DurationUs > 0);
        viewer.GoLive();
        WaitUntil(() => viewer.GetTimeline().IsLive);

        AssertTrue(AssertThrows<VoxcastException>(() => viewer.SwitchStage(null)).Result == Result.InvalidArgument);
        viewer.SwitchStage("missing");
        WaitUntil(() => viewer.GetStatus().LastError.Contains("\"missing\" does not exist"));
    }

    static void CheckDisposalDuringAudio(Viewer viewer)
    {
        var isPulling = new ManualResetEventSlim();
        var audioThread = new Thread(() => AssertThrows<ObjectDisposedException>(() =>
        {
            for (var samples = new float[960]; ; isPulling.Set()) viewer.PullAudio(0, samples);
        }));
        audioThread.Start();
        isPulling.Wait();
        viewer.Dispose();
        audioThread.Join();
        AssertThrows<ObjectDisposedException>(() => viewer.GetPoint(0));
    }

    static void Main(string[] arguments)
    {
        string relay = arguments[0], certificate = File.ReadAllText(arguments[1]), ticket = File.ReadAllText(arguments[2]);
        AssertTrue(AssertThrows<VoxcastException>(() => new Viewer("Bühne", certificate, ticket)).Message.Contains("Bühne"));
        AssertThrows<VoxcastException>(() => new Viewer(relay, certificate, null));
        using (var viewer = new Viewer(relay, certificate, "malformed"))
        {
            WaitUntil(() => viewer.GetStatus().State == ViewerState.Denied);
            AssertTrue(viewer.GetRefusalCause() == "ticket_malformed");
        }
        using (var viewer = new Viewer(relay, certificate, ticket, "main", Transport.WebSocket))
        {
            CheckPlayback(viewer);
            CheckControls(viewer);
            CheckDisposalDuringAudio(viewer);
        }
        // The C compiler checks these.
        Console.WriteLine($"sizeof(voxcast_point) == {Marshal.SizeOf<Point>()}");
        Console.WriteLine($"sizeof(voxcast_frame) == {Marshal.SizeOf<Frame>()}");
        Console.WriteLine($"sizeof(voxcast_head_pose) == {Marshal.SizeOf<HeadPose>()}");
        Console.WriteLine($"sizeof(voxcast_viewer_status) == {Marshal.SizeOf<ViewerStatus>()}");
        Console.WriteLine($"sizeof(voxcast_cue) == {NativeMethods.CueSize}");
        Console.WriteLine($"sizeof(voxcast_stage) == {Marshal.SizeOf<Stage>()}");
        Console.WriteLine($"sizeof(voxcast_timeline) == {Marshal.SizeOf<Timeline>()}");
    }
}
