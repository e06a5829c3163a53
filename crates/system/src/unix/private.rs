use std::fs::{DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

pub fn create_new(path: &Path) -> io::Result<File> {
    let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    if access_list::grants(folder)? { create_aside(folder, path) } else { create(path) }
}

fn create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
}

/// Whoever opens a file keeps the handle when its access list is cleared. So the file is made in a folder that has no list
/// to pass on, and is then moved into `folder`, which does not give it one.
fn create_aside(folder: &Path, path: &Path) -> io::Result<File> {
    let aside = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(folder)?;
    access_list::clear(aside.path())?;
    Ok(tempfile::Builder::new().make_in(&aside, create)?.persist_noclobber(path)?)
}

pub fn create_folder(path: &Path) -> io::Result<()> {
    let is_missing = |folder: &&Path| *folder != Path::new("") && matches!(folder.try_exists(), Ok(false));
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing.into_iter().try_for_each(access_list::clear)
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_file_that_is_made_aside_is_private_replaces_nothing_and_leaves_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secret");
        create_aside(folder.path(), &path).unwrap().write_all(b"first").unwrap();
        assert_eq!(create_aside(folder.path(), &path).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!((std::fs::read(&path).unwrap(), is_shared(&path).unwrap()), (b"first".to_vec(), false));
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }
}
