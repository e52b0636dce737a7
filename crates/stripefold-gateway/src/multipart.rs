//! Multipart uploads. Each is a staged directory with a file per part, so any gateway can continue it.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt};
use hyper::HeaderMap;
use s3s::S3ErrorCode;
use s3s::crypto::{Checksum, Md5};
use stripefold_protocol::{Errno, Inode, Name};

use crate::checksums::{CHECKSUM_HEADER_NAMES, Hasher, format_hex};
use crate::conditions::Conditions;
use crate::download::Object;
use crate::error::{Error, Result, allow_absent};
use crate::files::OpenFile;
use crate::listing::skip_unreachable;
use crate::object_key::ObjectPath;
use crate::publication::{Parent, Publication};
use crate::record::{Digests, HeaderList, Record, UploadTarget, parse_headers};
use crate::staging::{PRIVATE_DIRECTORY_MODE, Staging, generate_staged_name};
use crate::tree::Tree;
use crate::upload::{FILE_MODE, Upload, check_upload, seal_file};

const MAX_PART_NUMBER: i32 = 10_000;
const CONCURRENT_PART_COUNT: usize = 16;

pub struct MultipartUpload {
    staging: Staging,
    name: Name,
    pub directory: Arc<Inode>,
    record: Record,
}

pub struct Part {
    pub number: i32,
    pub inode: Arc<Inode>,
    pub record: Record,
}

/// A part in the request of a completion.
pub struct ExpectedPart {
    pub number: i32,
    pub etag: String,
    pub checksums: HeaderList,
}

fn build_absent_upload_error() -> Error {
    Error::new(S3ErrorCode::NoSuchUpload, "the upload has been completed, aborted or abandoned")
}

fn format_part_name(number: i32) -> Result<Name> {
    if !(1..=MAX_PART_NUMBER).contains(&number) {
        let message = format!("part number {number} is not from 1 to {MAX_PART_NUMBER}");
        return Err(Error::new(S3ErrorCode::InvalidArgument, message));
    }
    Ok(Name::new(number.to_string().as_bytes())?)
}

/// Returns the id of the upload.
pub async fn create_upload(
    tree: &Tree,
    target: UploadTarget,
    headers: &HeaderMap,
) -> Result<String> {
    let path = ObjectPath::from_key(&target.bucket, &target.key)?;
    check_upload(tree, &path, &Conditions::from_headers(headers, "")).await?;
    let record = Record { target: Some(target), ..Record::from_headers(headers)? };
    let (staging, id) = (Staging::find_or_create(tree).await?, generate_staged_name());
    let name = Name::new(id.as_bytes())?;
    let directory =
        staging.tree.create_directory(&staging.directory, &name, PRIVATE_DIRECTORY_MODE).await?;
    record.save(&staging.tree, &directory).await?;
    Ok(id)
}

async fn load_upload(staging: &Staging, name: &Name) -> Result<Option<(Arc<Inode>, Record)>> {
    let Some(directory) = staging.tree.find_child(&staging.directory, name).await? else {
        return Ok(None);
    };
    let record = allow_absent(Record::load(&staging.tree, &directory).await)?;
    Ok(record.map(|record| (directory, record)))
}

/// The key, id and directory of each upload of the user to `bucket`, ordered by key and id.
pub async fn list_uploads(tree: &Tree, bucket: &str) -> Result<Vec<(String, String, Arc<Inode>)>> {
    let Some(staging) = Staging::find(tree).await? else { return Ok(Vec::new()) };
    let mut uploads = Vec::new();
    for name in staging.list_names().await? {
        if let Some((directory, Record { target: Some(target), .. })) =
            load_upload(&staging, &name).await?
            && (target.bucket.as_str(), target.uid) == (bucket, tree.user.uid)
        {
            uploads.push((
                target.key,
                String::from_utf8_lossy(name.as_bytes()).into_owned(),
                directory,
            ));
        }
    }
    uploads.sort_by(|left, right| (&left.0, &left.1).cmp(&(&right.0, &right.1)));
    Ok(uploads)
}

impl MultipartUpload {
    /// Only the user who has created an upload can find it.
    pub async fn open(tree: &Tree, target: &UploadTarget, id: &str) -> Result<Self> {
        let is_valid = id.bytes().all(|byte| byte.is_ascii_hexdigit());
        if let Some(name) = Name::new(id.as_bytes()).ok().filter(|_| is_valid)
            && let Some(staging) = Staging::find(tree).await?
            && let Some((directory, record)) = load_upload(&staging, &name).await?
            && record.target.as_ref() == Some(target)
        {
            return Ok(Self { staging, name, directory, record });
        }
        Err(build_absent_upload_error())
    }

    /// `write_part` fills the empty file, and returns its digests.
    pub async fn put_part<F>(
        &self,
        number: i32,
        write_part: impl FnOnce(OpenFile) -> F,
    ) -> Result<Part>
    where
        F: Future<Output = Result<(OpenFile, Option<Digests>)>>,
    {
        let (tree, name) = (&self.staging.tree, format_part_name(number)?);
        let (mut file, digests) =
            write_part(tree.create_file(&self.directory, FILE_MODE).await?).await?;
        let record = seal_file(tree, &mut file, Record { digests, ..Record::default() }).await?;
        let conditions = Conditions::from_headers(&HeaderMap::new(), "");
        let (inode, parent) = (file.inode.clone(), Parent::Directory(self.directory.clone()));
        let publication =
            Publication { tree: tree.clone(), file, parent, name, conditions, source: None };
        if let Err(error) = publication.publish_file().await {
            return Err(self.explain_failure(error).await);
        }
        Ok(Part { number, inode, record })
    }

    /// Returns `NoSuchUpload` in place of `error` if the upload has ended meanwhile.
    async fn explain_failure(&self, error: Error) -> Error {
        let Staging { tree, directory } = &self.staging;
        if tree.refresh_name(directory, &self.name).await.is_ok()
            && let Ok(None) = tree.find_child(directory, &self.name).await
        {
            return build_absent_upload_error();
        }
        error
    }

    async fn load_part(&self, number: i32) -> Result<Part> {
        let tree = &self.staging.tree;
        let inode = tree.find_child(&self.directory, &format_part_name(number)?).await?;
        let inode = inode.ok_or_else(|| {
            Error::new(S3ErrorCode::InvalidPart, format!("part {number} is absent"))
        })?;
        Ok(Part { number, record: Record::load(tree, &inode).await?, inode })
    }

    async fn load_parts(&self, numbers: Vec<i32>) -> Result<Vec<Part>> {
        let parts = futures::stream::iter(numbers).map(|number| self.load_part(number));
        parts.buffered(CONCURRENT_PART_COUNT).try_collect().await
    }

    /// Returns the first `max_count` parts after number `marker`, and whether more follow.
    pub async fn list_parts(&self, marker: i32, max_count: usize) -> Result<(Vec<Part>, bool)> {
        let mut numbers = Vec::<i32>::new();
        let parse_number = |name: Name| str::from_utf8(name.as_bytes()).ok()?.parse::<i32>().ok();
        self.staging
            .tree
            .scan_directory(&self.directory, |entry| numbers.extend(parse_number(entry.name)))
            .await?;
        numbers.retain(|number| *number > marker);
        numbers.sort_unstable();
        let is_truncated = numbers.len() > max_count;
        numbers.truncate(max_count);
        Ok((self.load_parts(numbers).await?, is_truncated))
    }

    pub async fn remove(&self) -> Result<()> {
        self.staging.remove_entry(&self.name).await
    }

    /// No completion takes effect after it has succeeded. See [`Publication::source`].
    pub async fn abort_upload(&self, tree: &Tree, path: &ObjectPath, id: &str) -> Result<()> {
        let Staging { tree: staging_tree, directory } = &self.staging;
        let removal = allow_absent(staging_tree.remove_tree(directory, &self.name).await)?;
        match removal.is_some() && find_published_etag(tree, path, id).await?.is_none() {
            true => Ok(()),
            false => Err(build_absent_upload_error()),
        }
    }

    /// Each returned part has the checksums of `composite_names` in its record.
    async fn verify_parts(
        &self,
        expected: &[ExpectedPart],
        composite_names: &[&str],
    ) -> Result<Vec<Part>> {
        if expected.is_empty() || !expected.is_sorted_by(|left, right| left.number < right.number) {
            let message = "the list of parts is empty or not in ascending order";
            return Err(Error::new(S3ErrorCode::InvalidPartOrder, message));
        }
        let mut parts = self.load_parts(expected.iter().map(|part| part.number).collect()).await?;
        for (part, ExpectedPart { number, etag, checksums }) in parts.iter_mut().zip(expected) {
            let build_error = |what: &str| {
                Error::new(S3ErrorCode::InvalidPart, format!("part {number} has another {what}"))
            };
            if part.record.get_etag() != etag {
                return Err(build_error("ETag"));
            }
            let digests = Digests { etag: etag.clone(), checksums: Vec::new() };
            let actual = &mut part.record.digests.get_or_insert(digests).checksums;
            let mut absent_names = composite_names.to_vec();
            absent_names.extend(checksums.iter().map(|(name, _)| name.as_str()));
            absent_names.retain(|name| actual.iter().all(|(stored, _)| stored != name));
            if !absent_names.is_empty() {
                let file = self.staging.tree.open_file(&part.inode).await?;
                let hasher = hash_file(&file, part.inode.size, &absent_names).await?;
                actual.extend(hasher.finish_checksums().1);
            }
            if let Some((name, _)) = checksums.iter().find(|checksum| !actual.contains(checksum)) {
                return Err(build_error(name));
            }
        }
        Ok(parts)
    }

    async fn publish_object(
        &self,
        (tree, path, id): (&Tree, &ObjectPath, &str),
        expected: &[ExpectedPart],
        headers: &HeaderMap,
    ) -> Result<()> {
        let checksum_type = headers.get("x-amz-checksum-type");
        let is_composite = checksum_type.is_some_and(|kind| kind == "COMPOSITE");
        let (composite_names, mut object_names): (Vec<_>, Vec<_>) = (CHECKSUM_HEADER_NAMES
            .into_iter())
        .filter(|name| headers.contains_key(*name))
        .partition(|name| is_composite || headers[*name].as_bytes().contains(&b'-'));
        let parts = self.verify_parts(expected, &composite_names).await?;
        composite_names
            .iter()
            .try_for_each(|name| verify_composite_checksum(&parts, name, headers))?;
        // MinIO's clients send a composite checksum with neither its type nor its suffix.
        object_names.retain(|name| {
            checksum_type.is_some() || verify_composite_checksum(&parts, name, headers).is_err()
        });
        let size: u64 = parts.iter().map(|part| part.inode.size).sum();
        if headers.get("x-amz-mp-object-size").is_some_and(|value| *value != size.to_string()) {
            let message = format!("the parts have {size} bytes, which is not x-amz-mp-object-size");
            return Err(Error::new(S3ErrorCode::InvalidRequest, message));
        }
        let mut upload = Upload::begin(tree, path, headers).await?;
        upload.source =
            Some(Staging { tree: self.staging.tree.clone(), directory: self.directory.clone() });
        upload.file.discount_quotas(&self.directory).await?;
        self.join_parts(&parts, &upload.file).await?;
        let hasher = hash_file(&upload.file, size, &object_names).await?;
        let checksums = hasher.verify_checksums(headers)?.1;
        let digests = Some(Digests { etag: compute_multipart_etag(expected), checksums });
        let record =
            Record { digests, upload_id: Some(id.into()), target: None, ..self.record.clone() };
        upload.publish(record).await.map(drop)
    }

    async fn join_parts(&self, parts: &[Part], file: &OpenFile) -> Result<()> {
        let mut offset = 0;
        for part in parts {
            let source = self.staging.tree.open_file(&part.inode).await?;
            file.copy_range(offset, &source, 0..part.inode.size).await?;
            offset += part.inode.size;
        }
        Ok(())
    }
}

/// S3's ETag of a multipart object: the digest of the parts' digests, and their count.
fn compute_multipart_etag(parts: &[ExpectedPart]) -> String {
    let mut md5 = Md5::new();
    for ExpectedPart { etag, .. } in parts {
        md5.update(&hex_simd::decode_to_vec(etag).unwrap_or_else(|_| etag.as_bytes().to_vec()));
    }
    format!("{}-{}", format_hex(&md5.finalize()), parts.len())
}

/// Reads `file` only if there are `checksum_names`.
async fn hash_file(file: &OpenFile, size: u64, checksum_names: &[&str]) -> Result<Hasher> {
    let (mut hasher, mut range) = (Hasher::from_names(checksum_names.iter().copied()), 0..size);
    while !checksum_names.is_empty() && !range.is_empty() {
        hasher.add_data(&file.read_chunk(&mut range).await?);
    }
    Ok(hasher)
}

/// A composite checksum is that of the checksums of the parts, with their count as an optional suffix.
fn verify_composite_checksum(parts: &[Part], name: &str, headers: &HeaderMap) -> Result<()> {
    let mut hasher = Hasher::from_names([name]);
    for part in parts {
        let mut checksums = part.record.digests.iter().flat_map(|digests| &digests.checksums);
        let (_, value) = checksums.find(|(stored, _)| stored == name).ok_or_else(|| {
            Error::new(S3ErrorCode::InvalidPart, format!("part {} lacks {name}", part.number))
        })?;
        hasher.add_data(&BASE64_STANDARD.decode(value).unwrap_or_default());
    }
    let value = String::from_utf8_lossy(headers[name].as_bytes());
    let value = value.strip_suffix(&format!("-{}", parts.len())).unwrap_or(&value);
    hasher.verify_checksums(&parse_headers(&[(name.into(), value.into())])).map(drop)
}

/// The ETag of the object at `path`, if upload `id` has created it.
async fn find_published_etag(tree: &Tree, path: &ObjectPath, id: &str) -> Result<Option<String>> {
    let open_object = async {
        let (name, parent_names) = path.names.split_last().ok_or(Errno::NotFound)?;
        tree.refresh_name(&tree.resolve_directory(parent_names).await?.inode, name).await?;
        Object::open(tree, path).await
    };
    let record = match open_object.await {
        Err(error) if error.has_errno(&[Errno::IsDirectory]) => None,
        result => skip_unreachable(result)?.map(|object| object.record),
    };
    let record = record.filter(|record| record.upload_id.as_deref() == Some(id));
    Ok(record.map(|record| record.get_etag().into()))
}

/// Returns the ETag of the object. No other completion of the upload takes effect after it has succeeded.
pub async fn complete_upload(
    tree: Tree,
    (target, id): (UploadTarget, String),
    expected: Vec<ExpectedPart>,
    headers: HeaderMap,
) -> Result<String> {
    let (path, etag) =
        (ObjectPath::from_key(&target.bucket, &target.key)?, compute_multipart_etag(&expected));
    // A client repeats a request whose response it has not received.
    let is_published = async || {
        find_published_etag(&tree, &path, &id).await.map(|found| found.as_ref() == Some(&etag))
    };
    let multipart = match MultipartUpload::open(&tree, &target, &id).await {
        Err(error) => return if is_published().await? { Ok(etag) } else { Err(error) },
        Ok(multipart) => multipart,
    };
    if let Err(error) = multipart.publish_object((&tree, &path, &id), &expected, &headers).await
        && !is_published().await?
    {
        return Err(multipart.explain_failure(error).await);
    }
    multipart.remove().await.map(|()| etag)
}
