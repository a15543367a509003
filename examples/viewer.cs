// Watches 60 frames of a show through the C# binding.
//
//   mcs -out:viewer.exe viewer.cs ../bindings/csharp/*.cs
//   mono viewer.exe HOST:PORT ca.crt demo.ticket
using System;
using System.IO;
using System.Threading;
using Voxcast;

static class ViewerExample
{
    const int TargetFrameCount = 60;
    const long TimeoutUs = 30000000;

    static int Main(string[] arguments)
    {
        if (arguments.Length != 3)
        {
            Console.Error.WriteLine("usage: viewer.exe HOST:PORT CA_CERTIFICATE_PATH TICKET_PATH");
            return 2;
        }
        using (var viewer = new Viewer(arguments[0], File.ReadAllText(arguments[1]), File.ReadAllText(arguments[2])))
        {
            byte[] vertices = null;
            int frameCount = 0;
            long endTimeUs = Viewer.GetTimeUs() + TimeoutUs;
            while (Viewer.GetTimeUs() < endTimeUs && viewer.GetStatus().State != ViewerState.Denied)
            {
                Frame frame;
                if (viewer.GetFrame(0, out frame))
                {
                    viewer.CopyPoints(ref vertices); // A renderer uploads them here.
                    Console.WriteLine($"frame {++frameCount}: {frame.PointCount} points, age {frame.AgeUs / 1000} ms");
                    if (frameCount == TargetFrameCount) return 0;
                }
                Thread.Sleep(10);
            }
            Console.Error.WriteLine($"stopped after {frameCount} frames: {viewer.GetStatus().LastError}");
            return 1;
        }
    }
}
