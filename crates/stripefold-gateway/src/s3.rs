//! The S3 operations. `s3s` parses the requests and verifies their signatures.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use http_body_util::BodyExt;
use hyper::header::{CONTENT_RANGE, CONTENT_TYPE};
use hyper::{HeaderMap, Method, Request, Response, StatusCode};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::dto::*;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use s3s::{Body, S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use stripefold_protocol::{Errno, InodeId, Name};

use crate::checksums::{CHECKSUM_HEADER_NAMES, Hasher};
use crate::conditions::{Conditions, Evaluation, build_precondition_error};
use crate::content::Content;
use crate::download::{self, Download};
use crate::error::allow_absent;
use crate::files::OpenFile;
use crate::http::parse_query;
use crate::listing::MAX_PAGE_LENGTH;
use crate::multipart::{self, ExpectedPart, complete_upload, create_upload};
use crate::object_key::ObjectPath;
use crate::record::{Record, UploadTarget};
use crate::request_body::BodyState;
use crate::s3_access::RequestFilter;
use crate::s3_listing::{self, get_modification_time, limit_page_length};
use crate::s3_operations::check_bucket_configuration;
use crate::server::SharedState;
use crate::tree::{Location, Tree};
use crate::upload::{Published, Upload, build_conditional_delete_error, delete_object, put_object};

/// Enough for 10,000 parts with checksums, or 1,000 keys.
const MAX_XML_LENGTH: usize = 4 << 20;
const CONCURRENT_DELETE_COUNT: usize = 32;
/// A completion that takes longer gets status 200 and then whitespace, so that its client keeps waiting.
const COMPLETION_STATUS_DELAY: Duration = Duration::from_secs(10);
const XML_DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;

struct Operations(Arc<SharedState>);

/// Any directory of the root is a bucket.
struct DirectoryNames;

impl NameValidation for DirectoryNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        ObjectPath::from_key(name, "").is_ok()
    }
}

pub fn build_service(state: Arc<SharedState>) -> S3Service {
    let mut config = S3Config::default();
    config.xml_max_body_size = MAX_XML_LENGTH;
    // `s3s` would hold the upload of an HTML form in memory, before any authentication.
    (config.post_object_max_file_size, config.form_max_fields_size, config.form_max_parts) =
        (0, 0, 0);
    let keys = state.keys.clone();
    let mut builder = S3ServiceBuilder::new(Operations(state));
    builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    builder.set_auth(keys);
    builder.set_access(RequestFilter);
    builder.set_validation(DirectoryNames);
    builder.build()
}

/// Runs `request`, and corrects what `s3s` gets wrong in requests and responses.
pub async fn call_service(service: &S3Service, request: Request<Body>) -> S3Result<Response<Body>> {
    // `s3s` reads a form before any authentication.
    let content_type = request.headers().get(CONTENT_TYPE).map(|value| value.as_bytes());
    let media_type = content_type.unwrap_or_default().to_ascii_lowercase();
    let is_post = request.method() == Method::POST;
    if is_post && media_type.starts_with(b"multipart/form-data") {
        return Err(s3_error!(NotImplemented, "uploads from HTML forms are not supported"));
    }
    let mut response =
        service.call(request).await.map_err(|error| s3_error!(InternalError, "{error:?}"))?;
    if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    // XML parsers read a raw carriage return as a line feed. An object's body is a stream, not bytes.
    if let Some(xml) = response.body().bytes().filter(|xml| xml.contains(&b'\r')) {
        *response.body_mut() = String::from_utf8_lossy(&xml).replace('\r', "&#13;").into();
    }
    if is_post && response.body().bytes().is_none() {
        response = response.map(remove_repeated_declaration);
    }
    Ok(response)
}

/// `s3s` starts the error of a late completion with a second XML declaration, which no parser accepts.
fn remove_repeated_declaration(body: Body) -> Body {
    let mut has_declaration = false;
    Body::http_body_unsync(body.map_frame(move |frame| {
        frame.map_data(|data| match data.strip_prefix(XML_DECLARATION) {
            Some(rest) if std::mem::replace(&mut has_declaration, true) => data.slice_ref(rest),
            _ => data,
        })
    }))
}

pub async fn resolve_bucket(tree: &Tree, bucket: &str) -> S3Result<Location> {
    let location =
        allow_absent(tree.resolve_directory(&ObjectPath::from_key(bucket, "")?.names).await)?;
    location.ok_or_else(|| s3_error!(NoSuchBucket, "the root has no directory {bucket:?}"))
}

async fn parse_object_path(tree: &Tree, bucket: &str, key: &str) -> S3Result<ObjectPath> {
    resolve_bucket(tree, bucket).await?;
    Ok(ObjectPath::from_key(bucket, key)?)
}

/// A directory has only the key that ends with `/`.
async fn open_object(
    tree: &Tree,
    bucket: &str,
    key: &str,
    method: &Method,
) -> S3Result<download::Object> {
    match download::Object::open_for_method(
        tree,
        &parse_object_path(tree, bucket, key).await?,
        method,
    )
    .await
    {
        Err(error) if error.has_errno(&[Errno::IsDirectory]) => {
            Err(s3_error!(NoSuchKey, "the key names a directory"))
        }
        result => Ok(result?),
    }
}

fn build_target(tree: &Tree, bucket: &str, key: &str) -> UploadTarget {
    UploadTarget { bucket: bucket.into(), key: key.into(), uid: tree.user.uid }
}

fn build_content<T>(request: &S3Request<T>, body: Option<StreamingBlob>) -> Content<'_> {
    let body = body.map(Body::from).unwrap_or_default();
    Content {
        body,
        headers: &request.headers,
        trailers: request.trailing_headers.as_ref(),
        needs_md5: true,
    }
}

/// Returns the body, which `s3s` has parsed, if it has the checksums of the request.
fn verify_xml_body<T>(request: &S3Request<T>) -> S3Result<Vec<u8>> {
    let xml = request.extensions.get::<Arc<BodyState>>().and_then(|body| body.take_copy());
    let (xml, mut hasher) =
        (xml.ok_or(S3ErrorCode::InternalError)?, Hasher::new(&request.headers, false));
    hasher.add_data(&xml);
    hasher.verify_checksums(&request.headers)?;
    Ok(xml)
}

/// Returns `None` if `part` lacks its number or its ETag.
fn parse_expected_part(part: CompletedPart) -> Option<ExpectedPart> {
    let CompletedPart {
        checksum_crc32,
        checksum_crc32c,
        checksum_crc64nvme,
        checksum_sha1,
        checksum_sha256,
        e_tag,
        part_number,
    } = part;
    let values =
        [checksum_crc32, checksum_crc32c, checksum_crc64nvme, checksum_sha1, checksum_sha256];
    let checksums = CHECKSUM_HEADER_NAMES
        .into_iter()
        .zip(values)
        .filter_map(|(name, value)| Some((name.into(), value.filter(|value| !value.is_empty())?)));
    Some(ExpectedPart {
        number: part_number?,
        etag: e_tag?.into_value(),
        checksums: checksums.collect(),
    })
}

fn build_upload_response<T: Default>(record: &Record) -> S3Response<T> {
    let mut headers = record.build_etag_header();
    headers.extend(record.build_checksum_headers());
    S3Response::with_headers(T::default(), headers)
}

fn to_etag(record: &Record) -> Option<ETag> {
    Some(ETag::Strong(record.get_etag().into()))
}

/// Returns the directory of `path` and its name there, which are equal for all keys of one object.
async fn find_entry<'a>(
    tree: &Tree,
    path: &'a ObjectPath,
) -> S3Result<Option<(InodeId, &'a [Name])>> {
    let (directory_names, name) =
        path.names.split_at(path.names.len() - usize::from(!path.is_directory));
    let directory = allow_absent(tree.resolve_directory(directory_names).await)?;
    Ok(directory.map(|directory| (directory.inode.id, name)))
}

async fn open_copy_source(
    tree: &Tree,
    target: &ObjectPath,
    headers: &HeaderMap,
) -> S3Result<download::Object> {
    // S3 decodes `+` as a space, and `s3s` does not.
    let source = headers.get("x-amz-copy-source").and_then(|value| value.to_str().ok());
    let source = CopySource::parse(&source.unwrap_or_default().replace('+', "%20"));
    let Ok(CopySource::Bucket { bucket, key, version_id }) = &source else {
        return Err(s3_error!(NotImplemented, "the source of a copy must be BUCKET/KEY"));
    };
    if version_id.as_deref().is_some_and(|id| id != "null") {
        return Err(s3_error!(NoSuchVersion, "objects have no versions"));
    }
    let object = open_object(tree, bucket, key, &Method::HEAD).await?;
    // A client that moves the object would then delete its only name.
    let path = ObjectPath::from_key(bucket, key)?;
    if path.names != target.names
        && let Some(entry) = find_entry(tree, target).await?
        && Some(entry) == find_entry(tree, &path).await?
    {
        return Err(s3_error!(
            InvalidRequest,
            "a symlink makes the source and the target one name"
        ));
    }
    match object.evaluate_conditions(&Conditions::from_headers(headers, "x-amz-copy-source-")) {
        Evaluation::Passed => Ok(object),
        _ => Err(build_precondition_error().into()),
    }
}

/// In S3 it succeeds for an absent key, and a directory is such a key unless it ends with `/`.
async fn delete_key(tree: &Tree, bucket: &str, key: &str, headers: &HeaderMap) -> S3Result<()> {
    if key.is_empty() {
        return Err(s3_error!(InvalidArgument, "the key is empty"));
    }
    match delete_object(tree, &ObjectPath::from_key(bucket, key)?, headers, true).await {
        Err(error) if error.has_errno(&[Errno::NotFound, Errno::IsDirectory]) => Ok(()),
        result => Ok(result?),
    }
}

impl Operations {
    fn get_tree<T>(&self, request: &S3Request<T>) -> S3Result<Tree> {
        let key = request
            .credentials
            .as_ref()
            .and_then(|credentials| self.0.keys.find_key(&credentials.access_key));
        Ok(self.0.tree.to_key_user(key.ok_or(S3ErrorCode::AccessDenied)?))
    }

    async fn start_download<T>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        key: &str,
    ) -> S3Result<Download> {
        let tree = self.get_tree(request)?;
        let object = open_object(&tree, bucket, key, &request.method).await?;
        let mut download =
            object.start_download(&request.headers, request.method == Method::GET).await?;
        for (name, value) in parse_query(&request.uri) {
            // An object is a single part, whatever its upload was.
            if name == "partNumber" && value != "1" {
                return Err(s3_error!(InvalidRange, "the object has one part"));
            }
            // `s3s` sets the header that such a parameter names.
            name.strip_prefix("response-").and_then(|name| download.headers.remove(name));
        }
        if download.status == StatusCode::NOT_MODIFIED {
            let mut error = S3Error::new(S3ErrorCode::NotModified);
            error.set_headers(download.headers);
            return Err(error);
        }
        Ok(download)
    }

    async fn open_upload<T>(
        &self,
        request: &S3Request<T>,
        [bucket, key, id]: [&str; 3],
    ) -> S3Result<multipart::MultipartUpload> {
        let tree = self.get_tree(request)?;
        Ok(multipart::MultipartUpload::open(&tree, &build_target(&tree, bucket, key), id).await?)
    }
}

type Reply<T> = S3Result<S3Response<T>>;

#[async_trait::async_trait]
impl S3 for Operations {
    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        s3_listing::list_buckets(&self.0.lister, &self.get_tree(&request)?, request.input)
            .await
            .map(S3Response::new)
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        check_bucket_configuration(&verify_xml_body(&request)?)?;
        // It succeeds for an existing bucket, as in S3's default region.
        let path = ObjectPath::from_key(&request.input.bucket, "")?;
        self.get_tree(&request)?.create_directories(&path.names).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        resolve_bucket(&self.get_tree(&request)?, &request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        resolve_bucket(&self.get_tree(&request)?, &request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        resolve_bucket(&self.get_tree(&request)?, &request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        let tree = self.get_tree(&request)?;
        let path = parse_object_path(&tree, &request.input.bucket, "").await?;
        match delete_object(&tree, &path, &request.headers, false).await {
            Err(error) if error.has_errno(&[Errno::NotEmpty]) => {
                Err(s3_error!(BucketNotEmpty, "the bucket has files"))
            }
            result => Ok(result.map(|()| S3Response::new(Default::default()))?),
        }
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        s3_listing::list_objects(&self.0.lister, &self.get_tree(&request)?, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        s3_listing::list_objects_v2(&self.0.lister, &self.get_tree(&request)?, request.input)
            .await
            .map(S3Response::new)
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let download =
            self.start_download(&request, &request.input.bucket, &request.input.key).await?;
        Ok(S3Response::with_headers(Default::default(), download.headers))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let mut download =
            self.start_download(&request, &request.input.bucket, &request.input.key).await?;
        // `s3s` derives the status from this field.
        let content_range = download
            .headers
            .get(CONTENT_RANGE)
            .and_then(|value| value.to_str().ok())
            .map(String::from);
        let output = GetObjectOutput {
            body: Some(download.take_body().into()),
            content_range,
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, download.headers))
    }

    /// The AWS CLI reads the tags before a multipart copy.
    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        let tree = self.get_tree(&request)?;
        open_object(&tree, &request.input.bucket, &request.input.key, &Method::HEAD).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let (tree, body) = (self.get_tree(&request)?, request.input.body.take());
        let path = parse_object_path(&tree, &request.input.bucket, &request.input.key).await?;
        let record = Record::from_headers(&request.headers)?;
        Ok(build_upload_response(
            &put_object(&tree, &path, build_content(&request, body), record).await?.record,
        ))
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let (tree, input) = (self.get_tree(&request)?, &request.input);
        let path = parse_object_path(&tree, &input.bucket, &input.key).await?;
        let source = open_copy_source(&tree, &path, &request.headers).await?;
        let headers = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
            Some(MetadataDirective::REPLACE) => Record::from_headers(&request.headers)?.headers,
            _ => source.record.headers,
        };
        let Published { record, inode, .. } = match source.file {
            Some(mut file) => {
                let upload = Upload::begin(&tree, &path, &request.headers).await?;
                upload.file.copy_range(0, &file, 0..source.inode.size).await?;
                file.revalidate_inode().await?;
                let digests = source
                    .record
                    .digests
                    .filter(|_| file.inode.data_version == source.inode.data_version);
                upload.publish(Record { headers, digests, ..Record::default() }).await?
            }
            None => {
                put_object(&tree, &path, build_content(&request, None), Record::default()).await?
            }
        };
        let result = CopyObjectResult {
            e_tag: to_etag(&record),
            last_modified: get_modification_time(&inode),
            ..Default::default()
        };
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let (tree, input) = (self.get_tree(&request)?, &request.input);
        resolve_bucket(&tree, &input.bucket).await?;
        delete_key(&tree, &input.bucket, &input.key, &request.headers).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        verify_xml_body(&request)?;
        let (tree, DeleteObjectsInput { bucket, delete, .. }) =
            (&self.get_tree(&request)?, request.input);
        resolve_bucket(tree, &bucket).await?;
        if delete.objects.len() > MAX_PAGE_LENGTH {
            return Err(s3_error!(
                MalformedXML,
                "the request has more than {MAX_PAGE_LENGTH} keys"
            ));
        }
        let bucket = &bucket;
        let delete_entry = |object: ObjectIdentifier| async move {
            let result = if object.e_tag.is_some()
                || object.size.is_some()
                || object.last_modified_time.is_some()
            {
                Err(build_conditional_delete_error().into())
            } else if object.version_id.is_some_and(|id| id != "null") {
                Err(s3_error!(NoSuchVersion, "objects have no versions"))
            } else {
                delete_key(tree, bucket, &object.key, &HeaderMap::new()).await
            };
            (Some(object.key), result)
        };
        // A directory can be removed only after its files.
        let (directories, files): (Vec<_>, _) =
            delete.objects.into_iter().partition(|object| object.key.ends_with('/'));
        let results =
            futures::stream::iter(files).map(delete_entry).buffered(CONCURRENT_DELETE_COUNT);
        let results: Vec<_> =
            results.chain(futures::stream::iter(directories).then(delete_entry)).collect().await;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (key, result) in results {
            match result {
                Ok(()) if delete.quiet == Some(true) => {}
                Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
                Err(error) => {
                    let (code, message) =
                        (Some(error.code().as_str().into()), error.message().map(String::from));
                    errors.push(Error { key, code, message, version_id: None });
                }
            }
        }
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted: Some(deleted),
            errors: Some(errors),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let (tree, CreateMultipartUploadInput { bucket, key, .. }) =
            (self.get_tree(&request)?, request.input);
        resolve_bucket(&tree, &bucket).await?;
        let upload_id =
            Some(create_upload(&tree, build_target(&tree, &bucket, &key), &request.headers).await?);
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id,
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Reply<UploadPartOutput> {
        let (body, input) = (request.input.body.take(), &request.input);
        let upload =
            self.open_upload(&request, [&input.bucket, &input.key, &input.upload_id]).await?;
        let content = build_content(&request, body);
        let write_part =
            |file| async { content.write_to(&file).await.map(|digests| (file, digests)) };
        Ok(build_upload_response(&upload.put_part(input.part_number, write_part).await?.record))
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        let (tree, input) = (self.get_tree(&request)?, &request.input);
        let upload =
            self.open_upload(&request, [&input.bucket, &input.key, &input.upload_id]).await?;
        let path = ObjectPath::from_key(&input.bucket, &input.key)?;
        let source = open_copy_source(&tree, &path, &request.headers).await?;
        let size = source.get_size();
        let range = match input.copy_source_range.as_deref().map(Range::parse) {
            None => 0..size,
            Some(Ok(Range::Int { first, last: Some(last) })) if first <= last && last < size => {
                first..last + 1
            }
            Some(_) => {
                return Err(s3_error!(
                    InvalidArgument,
                    "the range is not within the {size} bytes of the source"
                ));
            }
        };
        let source =
            source.file.ok_or_else(|| s3_error!(InvalidArgument, "the source is a directory"))?;
        let write_part = |file: OpenFile| async {
            file.copy_range(0, &source, range).await.map(|()| (file, None))
        };
        let part = upload.put_part(input.part_number, write_part).await?;
        let result = CopyPartResult {
            e_tag: to_etag(&part.record),
            last_modified: get_modification_time(&part.inode),
            ..Default::default()
        };
        Ok(S3Response::new(UploadPartCopyOutput {
            copy_part_result: Some(result),
            ..Default::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let tree = self.get_tree(&request)?;
        let CompleteMultipartUploadInput { bucket, key, upload_id, multipart_upload, .. } =
            request.input;
        resolve_bucket(&tree, &bucket).await?;
        let parts =
            multipart_upload.and_then(|upload| upload.parts).unwrap_or_default().into_iter();
        let parts = parts.map(parse_expected_part).collect::<Option<_>>();
        let parts =
            parts.ok_or_else(|| s3_error!(MalformedXML, "a part lacks its number or its ETag"))?;
        let target = build_target(&tree, &bucket, &key);
        let task = tokio::spawn(complete_upload(tree, (target, upload_id), parts, request.headers));
        let mut completion = Box::pin(async {
            let e_tag = Some(ETag::Strong(task.await.map_err(S3Error::internal_error)??));
            Ok(CompleteMultipartUploadOutput {
                bucket: Some(bucket),
                key: Some(key),
                e_tag,
                ..Default::default()
            })
        });
        match tokio::time::timeout(COMPLETION_STATUS_DELAY, &mut completion).await {
            Ok(result) => result.map(S3Response::new),
            Err(_) => Ok(S3Response::new(CompleteMultipartUploadOutput {
                future: Some(completion),
                ..Default::default()
            })),
        }
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = &request.input;
        let upload = self.open_upload(&request, [bucket, key, upload_id]).await?;
        let path = ObjectPath::from_key(bucket, key)?;
        upload.abort_upload(&self.get_tree(&request)?, &path, upload_id).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        let input = &request.input;
        let upload =
            self.open_upload(&request, [&input.bucket, &input.key, &input.upload_id]).await?;
        let max_count = limit_page_length(input.max_parts)?;
        let (parts, is_truncated) =
            upload.list_parts(input.part_number_marker.unwrap_or(0), max_count).await?;
        let describe_part = |part: &multipart::Part| Part {
            part_number: Some(part.number),
            size: Some(part.inode.size as i64),
            e_tag: to_etag(&part.record),
            last_modified: get_modification_time(&part.inode),
            ..Default::default()
        };
        Ok(S3Response::new(ListPartsOutput {
            bucket: Some(request.input.bucket),
            key: Some(request.input.key),
            upload_id: Some(request.input.upload_id),
            max_parts: Some(max_count as i32),
            part_number_marker: request.input.part_number_marker,
            next_part_number_marker: parts.last().map(|part| part.number),
            is_truncated: Some(is_truncated),
            parts: Some(parts.iter().map(describe_part).collect()),
            ..Default::default()
        }))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        s3_listing::list_multipart_uploads(&self.get_tree(&request)?, request.input)
            .await
            .map(S3Response::new)
    }
}
