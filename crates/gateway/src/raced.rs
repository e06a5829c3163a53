//! Connections for webhooks' posts, which are made as a link's are: a name's next address is called while the one before is silent.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use ureq::Error;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::time::Duration::NotHappening;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
};

#[derive(Debug)]
pub struct Racer;

#[derive(Debug)]
pub struct Raced(TcpStream, LazyBuffers);

/// Looks a name up on the post's own thread, within the system's time limits. To keep its own limit, the library would start another.
#[derive(Debug)]
pub struct InPlace;

impl Resolver for InPlace {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        mut limit: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        limit.after = NotHappening;
        DefaultResolver::default().resolve(uri, config, limit)
    }
}

/// A post is made on one of the runtime's blocking threads.
fn wait_for<T>(step: impl Future<Output = io::Result<T>>, limit: NextTimeout) -> Result<T, Error> {
    let ended = Handle::current().block_on(async { tokio::time::timeout(*limit.after, step).await });
    Ok(ended.map_err(|_| Error::Timeout(limit.reason))??)
}

impl<Tunnel: Transport> Connector<Tunnel> for Racer {
    type Out = Either<Tunnel, Raced>;

    fn connect(&self, to: &ConnectionDetails, tunnel: Option<Tunnel>) -> Result<Option<Self::Out>, Error> {
        if let Some(tunnel) = tunnel {
            return Ok(Some(Either::A(tunnel)));
        }
        let socket = wait_for(links::race(&to.addrs), to.timeout)?;
        socket.set_nodelay(true)?;
        let buffers = LazyBuffers::new(to.config.input_buffer_size(), to.config.output_buffer_size());
        Ok(Some(Either::B(Raced(socket, buffers))))
    }
}

impl Transport for Raced {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.1
    }

    fn transmit_output(&mut self, amount: usize, limit: NextTimeout) -> Result<(), Error> {
        wait_for(self.0.write_all(&self.1.output()[..amount]), limit)
    }

    fn await_input(&mut self, limit: NextTimeout) -> Result<bool, Error> {
        let amount = wait_for(self.0.read(self.1.input_append_buf()), limit)?;
        self.1.input_appended(amount);
        Ok(amount > 0)
    }

    /// A connection that has hung up, or has said something unasked, is not used again.
    fn is_open(&mut self) -> bool {
        self.0.try_read(&mut [0]).is_err_and(|why| why.kind() == io::ErrorKind::WouldBlock)
    }
}

/// Linux drops the calls to a listener whose queue is full.
#[cfg(target_os = "linux")]
#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::time::Duration;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[derive(Debug)]
    struct Listed([SocketAddr; 2]);

    impl Resolver for Listed {
        fn resolve(&self, _: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
            let mut found = self.empty();
            self.0.iter().for_each(|address| found.push(*address));
            Ok(found)
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_post_does_not_wait_out_its_receivers_silent_address() {
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (silent, working) = (silent.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let _fills_the_queue = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        // Called in turn, the first address would get most of this.
        let config = Config::builder().proxy(None).timeout_global(Some(Duration::from_secs(120))).build();
        let agent = ureq::Agent::with_parts(
            config,
            ().chain(Racer),
            Listed([&silent, &working].map(|it| it.local_addr().unwrap())),
        );
        let post = tokio::task::spawn_blocking(move || {
            agent.post("http://tms.invalid/").send("{}").unwrap().status()
        });
        let (mut call, _) =
            tokio::time::timeout(Duration::from_secs(40), working.accept()).await.unwrap().unwrap();
        call.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
        assert_eq!(post.await.unwrap(), 204);
    }
}
