<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>example.gavel</groupId><artifactId>gavel-parent</artifactId><version>0.4.0</version></parent>
  <artifactId>gavel-sdk</artifactId>
  <description>A client and a worker for Gavel</description>

  <properties>
    <!-- Code from 4.x refuses an older runtime, such as one that MySQL's driver brings. This runs on 3.25 and on 4.x, as gRPC's does. -->
    <protoc.version>3.25.8</protoc.version>
  </properties>

  <dependencies>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-core</artifactId></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty-shaded</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId><version>${protoc.version}</version></dependency>
    <dependency><groupId>tools.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protoc.version}</protocVersion>
          <sourceDirectories><sourceDirectory>../../../proto</sourceDirectory></sourceDirectories>
          <includes>
            <include>gavel/v1/{types,exchange}.proto</include>
          </includes>
        </configuration>
        <executions><execution><goals><goal>generate</goal></goals></execution></executions>
      </plugin>
    </plugins>
  </build>
</project>
