//! A process's view of the network: connecting, listening and accepting.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use stripefold_platform::{Connection, IncomingConnection, Listener, Network};
use stripefold_protocol::Peer;

use super::stream::Stream;
use super::{Host, SimulatedNetwork, Socket, SocketId};
use crate::process::{Process, Sleep};

const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(super) struct ProcessNetwork {
    pub network: SimulatedNetwork,
    pub process: Arc<Process>,
}

impl ProcessNetwork {
    fn check_alive(&self) -> io::Result<()> {
        if self.process.is_alive() { Ok(()) } else { Err(ErrorKind::NetworkDown.into()) }
    }

    async fn wait_for_round_trip(&self, remote_host: &Host) {
        let (executor, host) = (&self.process.executor, &self.process.machine_name);
        loop {
            let arrival = self.network.0.lock().generate_arrival_time();
            Sleep::until(executor, arrival).await;
            {
                let state = self.network.0.lock();
                if !state.is_blocked(host, remote_host)
                    && !state.is_blocked(remote_host, host)
                    && !state.unpowered_hosts.contains(remote_host)
                {
                    return;
                }
            }
            Sleep::until(executor, executor.now() + CONNECT_RETRY_INTERVAL).await;
        }
    }

    async fn open_connection(self, address: String) -> io::Result<Connection> {
        let host = self.process.machine_name.clone();
        let listener_host = self.network.0.lock().listeners.get(&address).map(|l| l.0.clone());
        let address_host = || address.rsplit_once(':').map_or("", |(host, _)| host).into();
        self.wait_for_round_trip(&listener_host.unwrap_or_else(address_host)).await;
        self.check_alive()?;
        let (remote_host, server_identity, backlog, id) = {
            let mut state = self.network.0.lock();
            let listener = state.listeners.get(&address).cloned();
            let (remote_host, identity, backlog) = listener.ok_or(ErrorKind::ConnectionRefused)?;
            let id = state.connection_count * 2;
            state.connection_count += 1;
            state.sockets.insert(id, Socket::new(&host, &remote_host));
            state.sockets.insert(id + 1, Socket::new(&remote_host, &host));
            (remote_host, identity, backlog, id)
        };
        let client_end = self.create_connection(id, server_identity);
        let server_end = self.create_connection(id + 1, self.process.identity);
        // As with TLS, the handshake needs the server's process to run.
        let (sender, receiver) = oneshot::channel();
        let handshake = Box::pin(async move {
            sender.send(()).map_err(|()| ErrorKind::ConnectionReset)?;
            Ok(server_end)
        });
        let incoming = IncomingConnection { remote_address: format!("{host}:{id}"), handshake };
        backlog.unbounded_send(incoming).map_err(|_| ErrorKind::ConnectionRefused)?;
        drop(backlog);
        let handshake_result = receiver.await;
        self.wait_for_round_trip(&remote_host).await;
        handshake_result.map_err(|_| ErrorKind::ConnectionReset)?;
        Ok(client_end)
    }

    fn create_connection(&self, id: SocketId, peer: Peer) -> Connection {
        let (reader, writer) = tokio::io::split(Stream { network: self.network.clone(), id });
        Connection { reader: Box::new(reader), writer: Box::new(writer), peer }
    }

    fn bind_listener(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.check_alive()?;
        let mut state = self.network.0.lock();
        if state.listeners.get(address).is_some_and(|(.., backlog)| !backlog.is_closed()) {
            return Err(ErrorKind::AddrInUse.into());
        }
        let (sender, receiver) = mpsc::unbounded();
        let listener = (self.process.machine_name.clone(), self.process.identity, sender);
        state.listeners.insert(address.to_owned(), listener);
        Ok(Box::new(Backlog(receiver)))
    }
}

impl Network for ProcessNetwork {
    fn get_scope(&self) -> stripefold_protocol::Scope {
        self.process.identity.scope
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        Box::pin(self.clone().open_connection(address.to_owned()))
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        Box::pin(std::future::ready(self.bind_listener(address)))
    }
}

struct Backlog(mpsc::UnboundedReceiver<IncomingConnection>);

impl Listener for Backlog {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<IncomingConnection>> {
        Box::pin(async { Ok(self.0.next().await.ok_or(ErrorKind::NetworkDown)?) })
    }
}
