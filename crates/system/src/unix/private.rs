use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

pub fn create_new(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(path)?;
    access_list::clear(path).map(|()| file)
}

pub fn create_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

pub fn is_shared(path: &Path) -> io::Result<bool> {
    Ok(path.metadata()?.mode() & 0o077 != 0 || access_list::grants(path)?)
}

pub fn command_for(path: &Path) -> String {
    let path = path.display();
    match cfg!(target_os = "macos") {
        true => format!("`chmod 600 {path}` and `chmod -N {path}`"),
        false => format!("`chmod 600 {path}`"),
    }
}

/// On macOS a file inherits its folder's access list, which grants access whatever the file's mode.
#[cfg(target_os = "macos")]
mod access_list {
    use super::*;

    pub fn grants(path: &Path) -> io::Result<bool> {
        Ok(exacl::getfacl(path, None)?.iter().any(|entry| entry.allow))
    }

    pub fn clear(path: &Path) -> io::Result<()> {
        if grants(path)? { exacl::setfacl(&[path], &[], None) } else { Ok(()) }
    }
}

/// Elsewhere the mode's bits for the group cap all that an access list grants.
#[cfg(not(target_os = "macos"))]
mod access_list {
    use super::*;

    pub fn grants(_: &Path) -> io::Result<bool> {
        Ok(false)
    }

    pub fn clear(_: &Path) -> io::Result<()> {
        Ok(())
    }
}
