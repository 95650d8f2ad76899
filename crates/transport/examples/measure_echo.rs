//! A bare TCP echo at the frame rate of a fleet, without TLS or pagegate. Its round trip is what the
//! machines and their network cost.
//!
//! ```text
//! measure_echo serve ADDRESS
//! measure_echo send DURATION_S INTERVAL_US FRAME_BYTES ADDRESS...
//! ```

use std::io;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// The size of a frame's acknowledgements.
const REPLY_BYTES: usize = 128;
/// A frame begins with its length and its send time, which the reply returns.
const HEADER_BYTES: usize = 16;

async fn serve_connection(stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut stream, mut frame) = (tokio::io::BufReader::new(stream), Vec::new());
    loop {
        let length = stream.read_u64_le().await? as usize;
        frame.resize(length.clamp(HEADER_BYTES, 1 << 20) - size_of::<u64>(), 0);
        stream.read_exact(&mut frame).await?;
        frame.resize(REPLY_BYTES, 0);
        stream.write_all(&frame).await?;
    }
}

/// Returns the round trip of each frame.
async fn send_frames(
    address: String,
    [duration_s, interval_us, frame_bytes]: [u64; 3],
) -> io::Result<Vec<Duration>> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let (mut reader, mut writer) = stream.into_split();
    let (frame_count, interval) =
        (duration_s * 1_000_000 / interval_us, Duration::from_micros(interval_us));
    tokio::time::sleep(rand::random_range(Duration::ZERO..interval)).await;
    let start = Instant::now();
    let send = async {
        let mut frame = vec![0; (frame_bytes as usize).max(HEADER_BYTES)];
        frame[..8].copy_from_slice(&frame_bytes.to_le_bytes());
        let mut timer = tokio::time::interval(interval);
        for _ in 0..frame_count {
            timer.tick().await;
            frame[8..HEADER_BYTES]
                .copy_from_slice(&(start.elapsed().as_nanos() as u64).to_le_bytes());
            writer.write_all(&frame).await?;
        }
        io::Result::Ok(())
    };
    let receive = async {
        let (mut round_trips, mut reply) = (Vec::new(), [0; REPLY_BYTES]);
        for _ in 0..frame_count {
            reader.read_exact(&mut reply).await?;
            let sent_ns = u64::from_le_bytes(*reply.first_chunk().expect("REPLY_BYTES exceeds 8"));
            round_trips.push(start.elapsed() - Duration::from_nanos(sent_ns));
        }
        Ok(round_trips)
    };
    Ok(tokio::try_join!(send, receive)?.1)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [mode, address] if mode == "serve" => {
            let listener = TcpListener::bind(address).await?;
            loop {
                tokio::spawn(serve_connection(listener.accept().await?.0));
            }
        }
        [mode, duration_s, interval_us, frame_bytes, addresses @ ..] if mode == "send" => {
            let settings = [duration_s.parse()?, interval_us.parse()?, frame_bytes.parse()?];
            let tasks: JoinSet<_> =
                addresses.iter().map(|address| send_frames(address.clone(), settings)).collect();
            let results: io::Result<Vec<_>> = tasks.join_all().await.into_iter().collect();
            let mut round_trips = results?.concat();
            round_trips.sort_unstable();
            let [p50, p99] = [50, 99].map(|rank| round_trips[round_trips.len() * rank / 100]);
            println!("round trip: p50 {} us, p99 {} us", p50.as_micros(), p99.as_micros());
            Ok(())
        }
        _ => {
            Err("expected `serve ADDRESS` or `send DURATION_S INTERVAL_US FRAME_BYTES ADDRESS...`"
                .into())
        }
    }
}
