//! The files by which systemd, launchd and Windows's Task Scheduler keep a peer running as its own user.
//!
//! Each starts the peer at login, starts it again when it fails, and leaves it stopped after `harborline stop`.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

/// How long each manager waits before it starts a failed peer again.
pub const RESTART_GAP_S: u64 = 2;
/// A member of the pool has a link to every other.
const FILES_MAX: u32 = 65_536;

type Writer = fn(&Path, &Path) -> Result<String>;

/// Each manager's name, and what writes its file from the program's path and the peer's folder.
pub const MANAGERS: [(&str, Writer); 3] = [("systemd", systemd), ("launchd", launchd), ("windows", windows)];

/// The name of this system's manager.
pub const NATIVE: &str = match (cfg!(windows), cfg!(target_os = "macos")) {
    (true, _) => "windows",
    (_, true) => "launchd",
    _ => "systemd",
};

/// Runs `command` without a window until it succeeds. Task Scheduler does not do that for a program that has started.
pub fn supervise(command: &mut Command) -> std::io::Result<()> {
    crate::os::process::leave_console(command.stdin(Stdio::null()).stdout(Stdio::null()));
    while !command.status()?.success() {
        std::thread::sleep(Duration::from_secs(RESTART_GAP_S));
    }
    Ok(())
}

/// `path` without a final separator, unless it has a character that `manager` gives a meaning to.
fn plain(path: &Path, manager: &str, special: &str) -> Result<String> {
    let text = PathBuf::from_iter(path.components()).into_os_string().into_string().ok();
    text.filter(|text| !text.contains(|each: char| each.is_control() || special.contains(each)))
        .with_context(|| format!("{manager} would misread {}: move it", path.display()))
}

/// The result is ASCII, so the file means the same in whatever encoding a shell saves it.
fn xml(text: &str) -> String {
    let is_plain = |each: char| each.is_ascii() && !"<>&".contains(each);
    text.chars()
        .map(|each| if is_plain(each) { each.into() } else { format!("&#{};", u32::from(each)) })
        .collect()
}

fn systemd(program: &Path, dir: &Path) -> Result<String> {
    // systemd takes no quotation mark in a program's name, however that is escaped.
    let (program, dir) = (plain(program, "systemd", "'\"\\$%")?, plain(dir, "systemd", "\"\\$%")?);
    Ok(format!(
        r#"[Unit]
Description=Harborline peer
# It never gives up, since the log may be waiting for it.
StartLimitIntervalSec=0

[Service]
ExecStart="{program}" peer --dir "{dir}"
Restart=on-failure
RestartSec={RESTART_GAP_S}
# A member of the pool has a link to every other.
LimitNOFILE={FILES_MAX}
# A core dump would hold its keys.
LimitCORE=0
UMask=0077
NoNewPrivileges=yes

[Install]
WantedBy=default.target"#
    ))
}

fn launchd(program: &Path, dir: &Path) -> Result<String> {
    let text = |path| plain(path, "launchd", "").map(|text| xml(&text));
    let (program, dir) = (text(program)?, text(dir)?);
    Ok(format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0">
<dict>
  <key>Label</key><string>harborline</string>
  <key>ProgramArguments</key>
  <array><string>{program}</string><string>peer</string><string>--dir</string><string>{dir}</string></array>
  <key>RunAtLoad</key><true/>
  <key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
  <key>ThrottleInterval</key><integer>{RESTART_GAP_S}</integer>
  <key>StandardErrorPath</key><string>{dir}/peer.log</string>
  <!-- Otherwise its disk and processor are throttled, and it votes late. -->
  <key>ProcessType</key><string>Interactive</string>
  <key>SoftResourceLimits</key>
  <dict><key>NumberOfFiles</key><integer>{FILES_MAX}</integer><key>Core</key><integer>0</integer></dict>
  <key>Umask</key><integer>63</integer>
</dict>
</plist>"#
    ))
}

fn windows(program: &Path, dir: &Path) -> Result<String> {
    let text = |path| plain(path, "Task Scheduler", "\"%").map(|text| xml(&text));
    let variable =
        |name| std::env::var(name).with_context(|| format!("{name} is not set, so the user is unknown"));
    let user = xml(&format!("{}\\{}", variable("USERDOMAIN")?, variable("USERNAME")?));
    let (program, dir) = (text(program)?, text(dir)?);
    Ok(format!(
        r#"<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <RegistrationInfo><Description>Harborline peer</Description></RegistrationInfo>
  <Triggers><LogonTrigger><UserId>{user}</UserId></LogonTrigger></Triggers>
  <Principals>
    <Principal id="Owner"><UserId>{user}</UserId><LogonType>InteractiveToken</LogonType></Principal>
  </Principals>
  <Settings>
    <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>5</Priority>
  </Settings>
  <Actions Context="Owner">
    <Exec><Command>"{program}"</Command><Arguments>service --run --dir "{dir}"</Arguments></Exec>
  </Actions>
</Task>"#
    ))
}
